// The current round: its state, quorum, deadline, merge progress, members and rejections; and cancelled rounds.

import {
  createBar, createElement, createHeading, createNameList, createStatistic, createTable, createText, updateSection,
} from "./elements.js";
import { formatCount, formatPercent, formatRelativeTime, formatTime } from "./format.js";

const MAX_NAMED_MEMBER_COUNT = 100;
const MAX_REJECTION_ROW_COUNT = 200;
const STATE_LABELS = {
  scheduled: ["neutral", "Scheduled"],
  open: ["active", "Open"],
  delayed: ["warning", "Delayed"],
  sealed: ["active", "Merging"],
};

function isMergeFailing(status) {
  return status.state === "sealed" && status.delay_reason !== null && status.delay_reason.code !== "weekly_limit";
}

function isQuorumReachable(status) {
  return status.accepted_members.length + status.missing_members.length >= status.quorum;
}

function describeState(status) {
  if (isMergeFailing(status)) return ["critical", "Merge failing"];
  if (!isQuorumReachable(status)) return ["critical", "Quorum unreachable"];
  return status.state === "sealed" && status.not_before ? ["neutral", "Sealed"] : STATE_LABELS[status.state];
}

function describeNextStep(status) {
  const shortfall = status.quorum - status.accepted_members.length;
  if (status.state === "delayed" && isQuorumReachable(status)) {
    return `The round seals after ${formatCount(shortfall, "more upload")}, or when you lower its quorum.`;
  }
  if (status.delay_reason) return status.delay_reason.message;
  if (status.state === "scheduled") return "The round is about to open.";
  if (status.state === "sealed") return `The cluster merges ${formatCount(status.accepted_members.length, "update")}.`;
  if (shortfall > 0) return `The quorum needs ${formatCount(shortfall, "more upload")}.`;
  return "The quorum is reached. The round seals at its deadline, or when every member has uploaded.";
}

function createTimeStatistic(status, now) {
  const [label, time] = status.not_before
    ? [status.state === "sealed" ? "Publishes" : "Opens", status.not_before]
    : ["Deadline", status.deadline];
  return time && createStatistic(label, formatRelativeTime(time, now), `${formatTime(time)} UTC`);
}

function createMergeProgress({ completed_task_count: completedCount, task_count: taskCount }) {
  const fraction = completedCount / (taskCount || 1);
  const text = `Merge: ${formatCount(completedCount)} of ${formatCount(taskCount, "task")} (${formatPercent(fraction, 0)})`;
  return createElement("div", { id: "merge" }, createText("muted", text), createBar("active", "Merge progress", fraction));
}

function createApprovalStatistic({ best_version: number, is_best_refitted: isRefitted }) {
  const detail = isRefitted ? "with its refitted classifier" : "for production";
  return createStatistic("Best approved version", number === null ? "None" : `v${number}`, detail);
}

export function renderRound(overview, now) {
  const { status, federation } = overview;
  const acceptedCount = status.accepted_members.length;
  const memberCount = acceptedCount + status.missing_members.length;
  const [stateClass, stateLabel] = describeState(status);
  const barCount = Math.max(memberCount, status.quorum);
  const quorumDetail = isQuorumReachable(status)
    ? `${formatPercent(status.quorum / memberCount, 0)} of the members`
    : "more than the members";
  updateSection(
    "round",
    createHeading(`Round ${status.round}`, createText(`badge ${stateClass}`, stateLabel)),
    createElement("p", {}, describeNextStep(status)),
    createBar(acceptedCount >= status.quorum ? "good" : stateClass, "Uploads", acceptedCount / barCount, status.quorum / barCount),
    status.merge_progress && createMergeProgress(status.merge_progress),
    createElement(
      "dl",
      {},
      createStatistic("Accepted", formatCount(acceptedCount), `of ${formatCount(memberCount, "member")}`),
      createStatistic("Quorum", formatCount(status.quorum), quorumDetail),
      createTimeStatistic(status, now),
      createStatistic(
        "Latest version",
        status.latest_version === null ? "None" : `v${status.latest_version}`,
        `${federation.settings.importance === "kronecker" ? "Kronecker" : "Diagonal"} importance`,
      ),
      createApprovalStatistic(overview),
    ),
  );
}

export function renderCancellations({ cancelled_rounds: rounds }) {
  const columns = [
    ["Round", (row) => formatCount(row.round)],
    ["Discarded uploads", (row) => formatCount(row.accepted_members.length), "number"],
    ["Reason", (row) => [row.reason, createNameList("Uploads", row.accepted_members)], "wrap"],
  ];
  const title = "Cancelled rounds";
  updateSection("cancellations", rounds.length > 0 && [createHeading(title), createTable(title, columns, rounds)]);
}

function listMembers(status) {
  const rejectedNames = new Set(status.rejected_uploads.map((rejection) => rejection.member));
  const previouslyMissingNames = new Set(status.previously_missing_members);
  return [
    ...status.accepted_members.map((name) => ({ name, state: "accepted" })),
    ...status.missing_members.map((name) => ({ name, state: rejectedNames.has(name) ? "rejected" : "missing" })),
  ]
    .map((member) => ({ ...member, wasMissing: previouslyMissingNames.has(member.name) }))
    .sort((first, second) => first.name.localeCompare(second.name, "en", { numeric: true }));
}

/** The columns fit nine in ten names. A much longer name takes a whole row instead of widening all of them. */
function createMemberList(members, isNamed) {
  const lengths = members.map(({ name }) => name.length).sort((first, second) => first - second);
  const typicalLength = lengths[Math.floor(0.9 * (lengths.length - 1))];
  const columnLength = lengths.findLast((length) => length <= Math.max(2 * typicalLength, 16));
  const items = members.map(({ name, state, wasMissing }) => {
    const title = `${name}: ${state}${wasMissing ? "; not in the last published round" : ""}`;
    return createElement("li", { class: name.length > columnLength ? `${state} wide` : state, title }, isNamed && name);
  });
  const attributes = isNamed ? { class: "named scroll", "aria-label": "Members", tabindex: 0 } : { class: "cells" };
  const list = createElement("ul", attributes, items);
  list.style.setProperty("--name-length", columnLength);
  return list;
}

export function renderMembers({ status, federation, earlier_rejections: earlierRejections }, filterText) {
  const matchesFilter = (name) => name.toLowerCase().includes(filterText.trim().toLowerCase());
  const members = listMembers(status);
  const earlierCounts = [...Map.groupBy(earlierRejections, (rejection) => rejection.round)].map(
    ([round, rejections]) => `${formatCount(rejections.length, "rejection")} in round ${round}`,
  );
  updateSection(
    "member-legend",
    ["accepted", "missing", "rejected"].map((state) =>
      createText(`key ${state}`, `${formatCount(members.filter((member) => member.state === state).length)} ${state}`),
    ),
    earlierCounts.map((text) => createText("critical", text)),
  );

  const matches = members.filter((member) => matchesFilter(member.name));
  const absent = matches.filter((member) => member.state !== "accepted");
  const isNamed = matches.length <= MAX_NAMED_MEMBER_COUNT;
  const roundNames = new Set(members.map((member) => member.name));
  const joiningNames = federation.members.filter((name) => !roundNames.has(name) && matchesFilter(name));
  updateSection(
    "members",
    matches.length > 0 && createMemberList(matches, isNamed),
    matches.length + joiningNames.length === 0 && createElement("p", { class: "muted" }, "No member matches."),
    !isNamed && absent.length > 0 && [createElement("h3", {}, "Without an accepted upload"), createMemberList(absent, true)],
    createNameList("Joins in the next round", joiningNames),
  );
  renderRejections(status, earlierRejections, matchesFilter);
}

function renderRejections(status, earlierRejections, matchesFilter) {
  const acceptedNames = new Set(status.accepted_members);
  const current = status.rejected_uploads.map((rejection) => ({
    ...rejection,
    round: status.round,
    has_accepted_upload: acceptedNames.has(rejection.member),
  }));
  const rejections = [...current, ...earlierRejections].filter((rejection) => matchesFilter(rejection.member));
  const omittedCount = rejections.length - MAX_REJECTION_ROW_COUNT;
  const describeReason = ({ message, has_accepted_upload: hasAcceptedUpload }) => [
    message,
    hasAcceptedUpload && createText("muted", " Another upload of this member was accepted."),
  ];
  const columns = [
    ["Rejected upload", (rejection) => rejection.member],
    ["Round", (rejection) => formatCount(rejection.round)],
    ["Code", (rejection) => createElement("code", {}, rejection.code)],
    ["Reason", describeReason, "wrap"],
  ];
  updateSection(
    "rejections",
    rejections.length > 0 && createTable("Rejected uploads", columns, rejections.slice(0, MAX_REJECTION_ROW_COUNT)),
    omittedCount > 0 && createElement("p", { class: "muted" }, `${formatCount(omittedCount)} more; search for a member.`),
  );
}
