"""Handlers for the monitoring report, the metrics and webhooks."""

from aiohttp import web

from fedmerge.node.api.call import Call
from fedmerge.node.monitoring import webhooks
from fedmerge.node.monitoring.metrics import METRICS_HEADERS, render_metrics
from fedmerge.node.monitoring.report import read_report
from fedmerge.protocol.access_messages import MetricsToken
from fedmerge.protocol.monitoring_messages import MonitoringReport, Webhook, WebhookList
from fedmerge.protocol.tokens import derive_metrics_token


async def get_overview(call: Call) -> MonitoringReport:
    return (await read_report(call.node)).model_copy(update={"caller": call.operator})


async def get_metrics(call: Call) -> web.Response:
    return web.Response(body=await render_metrics(call.node), headers=METRICS_HEADERS)


async def get_metrics_token(call: Call) -> MetricsToken:
    return MetricsToken(token=derive_metrics_token(call.node.config.operator_token_hash))


async def list_webhooks(call: Call) -> WebhookList:
    return WebhookList(webhooks=await webhooks.read_webhook_statuses(call.node.repository.store))


async def add_webhook(call: Call) -> None:
    repository, name = call.node.repository, call.request.match_info["webhook"]
    webhook = await call.read_document(Webhook)
    await call.run_command(
        lambda transaction: webhooks.add_webhook(transaction, repository.store, name, webhook)
    )


async def remove_webhook(call: Call) -> None:
    name = call.request.match_info["webhook"]
    await call.run_command(lambda transaction: webhooks.remove_webhook(transaction, name))
