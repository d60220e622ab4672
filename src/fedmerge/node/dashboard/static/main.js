// Signs in, polls /v1/overview and renders it. The token is sent only in a header, so no cookie exists.

import { renderAlerts, renderCluster, renderWebhooks } from "./cluster.js";
import { createElement, createText, updateSection } from "./elements.js";
import { renderCatalog, renderLastMerge } from "./inputs.js";
import { renderCancellations, renderMembers, renderRound } from "./round.js";
import { renderVersions } from "./versions.js";

const TOKEN_KEY = "fedmerge-operator-token";
const NODES_KEY = "fedmerge-other-nodes";
const SIGN_OUT_REASON_KEY = "fedmerge-sign-out-reason";
const POLL_INTERVAL_MILLISECONDS = 2000;
const HIDDEN_POLL_INTERVAL_MILLISECONDS = 10000; // A hidden tab shows only the alert count in its title.
const SLOW_RESPONSE_MILLISECONDS = 3000;
const REQUEST_TIMEOUT_MILLISECONDS = 15000;
const NO_RESPONSE_MESSAGE = "This node does not answer.";
const WRONG_TOKEN_MESSAGE = "The token is not an operator's.";
const REVOKED_TOKEN_MESSAGE = "The session has ended: its token was replaced, or its operator was removed.";

const getElement = (id) => document.getElementById(id);

let report = null;
let pollTimer;
let isPolling = false;

function showError(...children) {
  updateSection("error", children);
  getElement("report").classList.toggle("stale", children.length > 0);
}

function showOutage(cause) {
  const links = JSON.parse(sessionStorage.getItem(NODES_KEY) ?? "[]").map(({ name, url }) =>
    createElement("a", { href: `${url}/dashboard/${location.hash}` }, name),
  );
  const advice = links.length ? "Retrying. Other nodes:" : "Retrying. Every node in operator.toml serves this page.";
  showError(createElement("strong", {}, cause), createText("", `${report ? "The data below is out of date. " : ""}${advice}`), links);
  document.title = "(!) fedmerge";
}

function describeFailure({ status, body }) {
  if (status === 0) return NO_RESPONSE_MESSAGE;
  if (body.error?.code !== "metadata_unavailable") return body.error?.message ?? `This node answers with status ${status}.`;
  return "This node cannot read the metadata store: etcd has lost its quorum, or the node is cut off from it.";
}

/** The URL names the federation from the first report on, so that a new federation cannot replace it. */
function selectFederation() {
  const names = report.federations.map((entry) => entry.federation.name);
  if (!location.hash && names.length) history.replaceState(null, "", `#${names[0]}`);
  const name = location.hash.slice(1);
  const overview = report.federations[names.indexOf(name)];
  const notice = names.length
    ? ["No federation is named ", createElement("strong", {}, name), ". Select one above."]
    : ["No federation exists yet. Run ", createElement("code", {}, "fedmerge federation create"), "."];
  updateSection("no-federation", !overview && createElement("p", { class: "card" }, notice));
  updateSection("federation", names.map((option) => createElement("option", {}, option)));
  getElement("federation").value = name;
  getElement("federation").hidden = !names.length;
  getElement("federation-sections").hidden = !overview;
  return overview;
}

function describeCaller({ name, role, expires_at }) {
  return `${name} (${role}${expires_at ? ` until ${expires_at.slice(0, 10)}` : ""})`;
}

function renderReport() {
  if (report === null) return;
  const overview = selectFederation();
  getElement("report").hidden = false;
  getElement("updated").textContent = `From ${report.node} at ${new Date(report.time).toISOString().slice(11, 19)} UTC`;
  getElement("caller").textContent = describeCaller(report.caller);
  renderAlerts(report);
  renderCluster(report);
  renderWebhooks(report);
  if (overview) {
    renderRound(overview, report.time);
    renderMembers(overview, getElement("member-filter").value);
    renderVersions(overview);
    renderCancellations(overview);
    renderLastMerge(overview);
    renderCatalog(overview);
  }
}

function acceptReport(newReport) {
  report = newReport;
  const otherNodes = report.cluster.nodes.filter(({ name, state }) => name !== report.node && !["lost", "removed"].includes(state));
  sessionStorage.setItem(NODES_KEY, JSON.stringify(otherNodes.map(({ name, url }) => ({ name, url }))));
  document.title = `${report.alerts.length ? `(${report.alerts.length}) ` : ""}fedmerge`;
  showError();
  renderReport();
}

/** A slow response is reported at once, and still awaited. An earlier failure keeps its more exact message. */
async function fetchOverview(token) {
  const reportDelay = () => getElement("error").hasChildNodes() || showOutage(NO_RESPONSE_MESSAGE);
  const delayTimer = setTimeout(reportDelay, SLOW_RESPONSE_MILLISECONDS);
  try {
    const response = await fetch("/v1/overview", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
    });
    return { status: response.status, body: await response.json() };
  } catch {
    return { status: 0 };
  } finally {
    clearTimeout(delayTimer);
  }
}

async function pollOverview() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  getElement("sign-in").hidden = token !== null;
  getElement("sign-out").hidden = token === null;
  if (token === null || isPolling) return;
  clearTimeout(pollTimer);
  isPolling = true;
  const response = await fetchOverview(token);
  isPolling = false;
  if ([401, 403].includes(response.status)) {
    const { code, message } = response.body.error ?? {};
    const reason = ["token_expired", "token_suspended"].includes(code) ? message : null;
    if (report !== null) return signOut(reason ?? REVOKED_TOKEN_MESSAGE);
    sessionStorage.clear();
    showError(reason ?? WRONG_TOKEN_MESSAGE);
    return pollOverview();
  }
  pollTimer = setTimeout(pollOverview, document.hidden ? HIDDEN_POLL_INTERVAL_MILLISECONDS : POLL_INTERVAL_MILLISECONDS);
  if (response.status === 200) acceptReport(response.body);
  else showOutage(describeFailure(response));
}

/** Accepts the token alone, in quotes, or as its whole line of operator.toml. */
function submitToken(event) {
  event.preventDefault();
  const token = getElement("token").value.match(/^\s*(?:token\s*=\s*)?["'“‘]?([!-~]+?)["'”’]?\s*$/)?.[1];
  event.target.reset();
  if (!token) return showError(WRONG_TOKEN_MESSAGE);
  showError();
  sessionStorage.setItem(TOKEN_KEY, token);
  pollOverview();
}

/** The reload discards the data. The sign-in form then shows `reason`. */
function signOut(reason) {
  sessionStorage.clear();
  if (reason) sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  getElement("report").hidden = true;
  location.reload();
}

getElement("sign-in").addEventListener("submit", submitToken);
getElement("sign-out").addEventListener("click", () => signOut());
getElement("federation").addEventListener("change", (event) => (location.hash = event.target.value));
getElement("member-filter").addEventListener("input", renderReport);
addEventListener("hashchange", renderReport);
document.addEventListener("visibilitychange", () => document.hidden || pollOverview());
// Each node is its own origin, so a sign-out on another node cannot reach this token. It survives only a reload.
// A return to a failed node can end in a reload too, so following a link to another node removes the token.
const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);
getElement("error").addEventListener("click", (event) => event.target.matches("a") && addEventListener("pagehide", removeToken));
addEventListener("pageshow", (event) => event.persisted && signOut());
if (performance.getEntriesByType("navigation")[0]?.type !== "reload") removeToken();
if (sessionStorage.getItem(SIGN_OUT_REASON_KEY)) showError(sessionStorage.getItem(SIGN_OUT_REASON_KEY));
sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
pollOverview();
