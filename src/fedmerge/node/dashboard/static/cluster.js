// The parts that concern the whole cluster: alerts, nodes, replica health, the archive and webhooks.

import {
  createBar, createElement, createHeading, createStatistic, createTable, createText, updateSection,
} from "./elements.js";
import { formatBytes, formatCount, formatDate } from "./format.js";

const NODE_STATE_CLASSES = { active: "good", unreachable: "critical", draining: "warning" };

export function renderAlerts({ alerts }) {
  const createAlert = ({ name, severity, subject, message }) =>
    createElement(
      "p",
      { class: `alert ${severity}` },
      createText(`badge ${severity}`, severity === "critical" ? "Critical" : "Warning"),
      createElement("code", {}, name),
      createElement("strong", {}, subject),
      createText("message", message),
    );
  updateSection("alerts", alerts.length ? alerts.map(createAlert) : createElement("p", { class: "alert good" }, "No alerts."));
}

function createReplicaBadge(storage) {
  if (storage.unavailable_chunk_count) return createText("badge critical", "Data unavailable");
  if (storage.under_replicated_chunk_count) return createText("badge warning", "Under-replicated");
  return createText("badge good", "Fully replicated");
}

export function renderCluster({ cluster, storage, archive, alerts, round_bytes_per_node: roundBytes }) {
  const findSeverity = (name, node) =>
    alerts.find((alert) => alert.name === name && alert.subject === node.name)?.severity;
  const describeName = (node) => [
    createElement("strong", { title: node.url }, node.name),
    node.name === cluster.coordinator && createText("muted", " coordinator"),
  ];
  const describeDisk = (node) =>
    node.total_bytes
      ? [
          createBar(findSeverity("disk_filling", node) ?? "neutral", "Disk usage", 1 - node.free_bytes / node.total_bytes),
          `${formatBytes(node.free_bytes)} free`,
        ]
      : "–";
  const columns = [
    ["Node", describeName],
    ...(cluster.nodes.some((node) => node.zone) ? [["Zone", (node) => node.zone ?? "–"]] : []),
    ["State", (node) => createText(`badge ${NODE_STATE_CLASSES[node.state] ?? "neutral"}`, node.state)],
    ["Disk", describeDisk],
    ["Replicas", (node) => formatCount(storage.replica_count_by_node[node.name] ?? 0), "number"],
    [
      "Certificate",
      (node) => createText(findSeverity("certificate_expiring", node) ?? "", formatDate(node.certificate_expires_at)),
      "number",
    ],
  ];
  updateSection(
    "cluster",
    createHeading("Cluster", createReplicaBadge(storage)),
    createElement(
      "dl",
      {},
      createStatistic("Stored", formatBytes(storage.stored_bytes), formatCount(storage.object_count, "object")),
      createStatistic("Next round", formatBytes(roundBytes), "per node, estimated"),
      createStatistic("Under-replicated", formatCount(storage.under_replicated_chunk_count), "chunks with too few replicas"),
      createStatistic("Unavailable", formatCount(storage.unavailable_chunk_count), "chunks on no host"),
      archive
        ? createStatistic("Archive lag", `${formatCount(Math.round(archive.lag_seconds))} s`, archive.error ?? `${formatBytes(archive.pending_bytes)} pending for ${archive.url}`)
        : createStatistic("Archive", "None", "no off-site copy"),
      ...cluster.fault_tolerance.map((item) =>
        createStatistic("Survives the loss of", formatCount(item.survivable_count, item.failure), `configured: ${item.configured_count}`),
      ),
    ),
    createTable("Nodes", columns, cluster.nodes),
  );
}

export function renderWebhooks({ webhooks }) {
  const columns = [
    ["Name", (webhook) => createElement("strong", {}, webhook.name)],
    ["Receiver", (webhook) => webhook.origin],
    ["Events", (webhook) => webhook.events.join(", "), "wrap"],
    ["Last error", (webhook) => (webhook.last_error ? createText("critical", webhook.last_error) : "–")],
    ["Delivered", (webhook) => formatCount(webhook.delivered_count), "number"],
    ["Pending", (webhook) => formatCount(webhook.pending_count), "number"],
  ];
  updateSection("webhooks", webhooks.length > 0 && [createHeading("Webhooks"), createTable("Webhooks", columns, webhooks)]);
}
