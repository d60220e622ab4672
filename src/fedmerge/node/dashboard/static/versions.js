// The published versions: three plots and a table.

import { createChart } from "./chart.js";
import { createElement, createHeading, createNameList, createTable, createText, updateSection } from "./elements.js";
import { countDigits, formatCount, formatNumber, formatPercent, formatTime } from "./format.js";

const MAX_ROLLBACK_NOTE_COUNT = 3;

function joinEvaluations({ versions, evaluations }) {
  const evaluationsByVersion = new Map(evaluations.map((evaluation) => [evaluation.version, evaluation]));
  return versions.map((version) => ({ report_count: 0, ...evaluationsByVersion.get(version.version), ...version }));
}

/** Members may report any score. If all of the medians are fractions, they are shown as percentages. */
function selectScoreFormat(rows) {
  const listScores = (field) => rows.map((row) => row[field]).filter((score) => score != null);
  const publishedScores = listScores("median_published_score");
  const isFraction = [...publishedScores, ...listScores("median_own_score")].every((score) => score >= 0 && score <= 1);
  const digitCount = countDigits(publishedScores);
  const formatValue = (score) => (isFraction ? formatPercent(score, digitCount - 2) : formatNumber(score, digitCount));
  return { isFraction, formatValue };
}

function createMark(row) {
  if (row.restores_version !== null) return { label: "Rollback", className: "rollback", text: row.rollback_reason };
  return row.status === "withdrawn" ? { label: "Withdrawn", className: "withdrawn", text: "Withdrawn" } : null;
}

/** `fields` lists `[field, label, className]`. `summarize` describes the last plotted row that is not withdrawn. */
function createPlot(rows, { id, title, emptyText, fields, summarize, ...options }) {
  const plotted = rows.filter((row) => row[fields[0][0]] != null);
  const card = createElement("figure", { id, class: "card" }, createElement("h3", {}, title));
  if (!plotted.length) {
    card.append(createElement("p", { class: "muted" }, emptyText));
    return card;
  }
  const series = fields
    .map(([field, label, className]) => ({ label, className, values: rows.map((row) => row[field]) }))
    .filter(({ values }) => values.some((value) => value != null));
  const latest = plotted.findLast((row) => row.status !== "withdrawn");
  const [value, explanation] = latest ? summarize(latest) : ["–", "Only withdrawn versions have a value"];
  const versions = rows.map((row) => ({ number: row.version, mark: createMark(row) }));
  card.append(
    createElement("figcaption", {}, createElement("strong", {}, value), createText("muted", explanation)),
    ...createChart({ title, versions, series, ...options }),
  );
  return card;
}

function createRollbackNote(row) {
  const badge = createText("badge warning", "Rollback");
  const name = createElement("strong", {}, `v${row.version}`);
  return createElement("p", { class: "alert neutral" }, badge, name, createText("message", row.rollback_reason));
}

function computeAlignmentGain(row) {
  return 1 - row.objective / row.unaligned_objective;
}

function countGains(row) {
  return row.own_score_count ? `${formatCount(row.gain_count)} of ${formatCount(row.own_score_count)}` : "–";
}

function renderPlots(rows, scoreFormat, memberCount) {
  const { formatValue: formatScore } = scoreFormat;
  const describeOwnScore = ({ median_own_score: own, median_adjusted_score: adjusted }) =>
    own === null ? "" : `; ${adjusted === null ? "" : `with the prior ${formatScore(adjusted)}, `}${formatScore(own)} alone`;
  updateSection(
    "charts",
    createPlot(rows, {
      id: "score-plot",
      title: "Reported score, median of reports",
      emptyText: "No member has reported a score yet.",
      fields: [
        ["median_published_score", "Published", "primary"],
        ["median_adjusted_score", "With the member's prior", "secondary"],
        ["median_own_score", "Own model", "baseline"],
      ],
      ...scoreFormat,
      summarize: (row) => [
        formatScore(row.median_published_score),
        `v${row.version}, ${formatCount(row.report_count)} of ${formatCount(Math.max(memberCount, row.report_count), "member")}${describeOwnScore(row)}`,
      ],
    }),
    createPlot(rows, {
      id: "gain-plot",
      title: "Members that gain",
      emptyText: "No member has reported its own model's score yet.",
      fields: [["gain_share", "Beats own model", "primary"]],
      formatValue: formatPercent,
      isFraction: true,
      includedValues: [0, 1],
      summarize: (row) => [
        countGains(row),
        `v${row.version}; ${formatCount(row.tie_count)} equal, ${formatCount(row.own_score_count - row.gain_count - row.tie_count)} lower`,
      ],
    }),
    createPlot(rows, {
      id: "objective-plot",
      title: "Merge objective, lower is better",
      emptyText: "No round has been merged yet.",
      fields: [["objective", "Published", "primary"], ["unaligned_objective", "Unaligned", "baseline"]],
      formatValue: formatNumber,
      includedValues: [0],
      allowsLogarithm: true,
      summarize: (row) => [
        formatNumber(row.objective),
        `v${row.version}, ${row.objective < row.unaligned_objective ? `${formatPercent(computeAlignmentGain(row))} below` : "equal to"} unaligned`,
      ],
    }),
    rows.filter((row) => row.restores_version !== null).slice(-MAX_ROLLBACK_NOTE_COUNT).map(createRollbackNote),
  );
}

function describeAlignment(row) {
  if (row.input_count === 0) return "–";
  return row.aligned ? `${formatPercent(computeAlignmentGain(row))} better` : "No change";
}

function describeRefit({ refitted_version: number, status, review }) {
  if (number === null) return "–";
  const isApproved = review?.verdict && review.is_refit_compared !== false && !review.is_refit_rejected;
  return `v${number}${status !== "withdrawn" && isApproved ? "" : ", not deployed"}`;
}

/** A decrease that withdraws a version has the figure of its alert, which is the one that decided. */
function describeReview(review) {
  const { reference_version: reference, change, absolute_change: difference, report_count: count } = review;
  if (reference === null) return `First version with enough reports (${formatCount(count)}).`;
  if (review.verdict === "withdrawn" || review.is_withdrawal_suspended) {
    return `Scores ${formatPercent(-review.total_change, 0)} less than the best approved version, median of ${formatCount(count, "report")}.`;
  }
  const [value, unit] = difference == null ? [change, "% of the larger score"] : [difference, " points"];
  const median = `${value < 0 ? "−" : "+"}${Number(Math.abs(100 * value).toFixed(1))}${unit}`;
  return `${median} against v${reference}, median of ${formatCount(count, "report")}.`;
}

function describeVersion(row) {
  if (row.restores_version !== null) return row.rollback_reason;
  if (row.status_reason !== null) return row.status_reason;
  if (row.review?.verdict) return describeReview(row.review);
  return row.input_count === 0 && "Initial model.";
}

function listMissingMembers(row) {
  return createNameList("Missing", row.first_missing_members, row.missing_member_count);
}

export function renderVersions(overview) {
  const rows = joinEvaluations(overview);
  const scoreFormat = selectScoreFormat(rows);
  renderPlots(rows, scoreFormat, overview.federation.members.length);
  const countInputs = (row) =>
    row.input_count ? `${formatCount(row.input_count)} / ${formatCount(row.input_count + row.missing_member_count)}` : "–";
  const columns = [
    ["Version", (row) => createElement("strong", { title: `SHA-256 ${row.model_digest}` }, `v${row.version}`)],
    ["Status", (row) => createText(`badge ${row.status}`, row.status)],
    rows.some((row) => row.is_removed) && ["Model", (row) => (row.is_removed ? "Removed" : "Kept")],
    ["Published (UTC)", (row) => formatTime(row.published_at)],
    ["Inputs", countInputs, "number"],
    rows.some((row) => row.carried_input_count) && ["Carried", (row) => formatCount(row.carried_input_count), "number"],
    ["Reports", (row) => formatCount(row.report_count), "number"],
    ["Score", (row) => scoreFormat.formatValue(row.median_published_score), "number"],
    ["Gaining", countGains, "number"],
    ["Alignment", describeAlignment],
    ["Refits", describeRefit],
    ["Details", (row) => [describeVersion(row), listMissingMembers(row)], "wrap"],
  ].filter(Boolean);
  const prunedVersion = overview.pruned_through_version;
  updateSection(
    "versions",
    createHeading("Versions", prunedVersion > 0 && createText("muted", `Inputs pruned through v${prunedVersion}`)),
    rows.length ? createTable("Versions", columns, rows.toReversed()) : createElement("p", { class: "muted" }, "None yet."),
  );
}
