"""The monitoring work that the coordinator does for the whole cluster."""

import asyncio

from fedmerge.concurrency import repeat_step
from fedmerge.node.context import NodeContext
from fedmerge.node.monitoring.delivery import deliver_webhooks
from fedmerge.node.monitoring.logs import AlertLog
from fedmerge.node.monitoring.report import read_report

_ALERT_INTERVAL_SECONDS = 10.0


async def monitor_cluster(node: NodeContext) -> None:
    alert_log = AlertLog()

    async def log_alerts() -> None:
        alert_log.log_changes((await read_report(node)).alerts)

    async with asyncio.TaskGroup() as group:
        group.create_task(deliver_webhooks(node.repository, node.commit_log.wait_until_logged))
        group.create_task(repeat_step(log_alerts, _ALERT_INTERVAL_SECONDS))
