// Sign-in, navigation and the age of the data.

/** @import { Panel } from "./panel.js" */
/** @import { Status } from "./types.js" */
import { abortReads, ApiError, describeError, fetchJson, getToken, setToken } from "./api.js";
import { loadAttack } from "./attacks.js";
import { getElement, getTypedElement, updateChildren } from "./dom.js";
import { explainPacket } from "./explain.js";
import { formatDuration } from "./format.js";
import { searchAttacks, searchHistory } from "./history-view.js";
import { refreshOverview } from "./overview.js";
import { MAX_DATA_AGE_MS, runPanel, sleep } from "./panel.js";
import { loadReport } from "./report.js";
import { searchRemoteRules, searchRules } from "./rules.js";
import { bindForm, buildLink, fillForm, getRoute } from "./route.js";
import { loadSets } from "./sets.js";
import { loadServers } from "./sites.js";
import { loadSuppressions } from "./suppressions.js";
import { refreshTokenOverview } from "./token-overview.js";
import { downloadCapture, loadTop } from "./top.js";

const REFRESH_INTERVAL_MS = 1000;
/** A site's details cost one connection to each of its servers. */
const DETAILS_INTERVAL_MS = 2500;
/** A search of the fleet costs up to three connections to each site. */
const FLEET_SEARCH_INTERVAL_MS = 10_000;
/** Every server reads its records for a report. */
const REPORT_INTERVAL_MS = 60_000;
const INPUT_DELAY_MS = 200;
const AGE_CHECK_INTERVAL_MS = 250;

/** @type {Record<string, Panel[]>} */
const VIEWS = {
  overview: [],
  top: [
    { id: "top-list", loadContent: loadTop, intervalMs: REFRESH_INTERVAL_MS, hasFixedCost: true },
  ],
  report: [{ id: "report-list", loadContent: loadReport, intervalMs: REPORT_INTERVAL_MS }],
  rules: [
    { id: "rule-list", loadContent: searchRules, intervalMs: REFRESH_INTERVAL_MS },
    {
      id: "remote-rule-list",
      loadContent: searchRemoteRules,
      intervalMs: FLEET_SEARCH_INTERVAL_MS,
    },
    { id: "set-list", loadContent: loadSets, intervalMs: FLEET_SEARCH_INTERVAL_MS },
  ],
  explain: [{ id: "explain-list", loadContent: explainPacket, intervalMs: REPORT_INTERVAL_MS }],
  suppressions: [
    { id: "suppression-list", loadContent: loadSuppressions, intervalMs: REFRESH_INTERVAL_MS },
  ],
  history: [
    { id: "attack-list", loadContent: searchAttacks, intervalMs: FLEET_SEARCH_INTERVAL_MS },
    { id: "history-list", loadContent: searchHistory, intervalMs: REFRESH_INTERVAL_MS },
  ],
};

const dialog = getTypedElement("details", HTMLDialogElement);
const searchForms = [
  "top-search",
  "report-search",
  "explain-search",
  "rule-search",
  "history-search",
].map((id) => getTypedElement(id, HTMLFormElement));
let routeController = new AbortController();
/** When the agent last answered, and when the overview was last drawn. */
const refreshTimes = { status: performance.now(), overview: performance.now() };
let lastFailure = "";
let routeTime = performance.now();

function getViewName() {
  const { view } = getRoute();
  return Object.hasOwn(VIEWS, view) ? view : "overview";
}

function showDataAge() {
  const ageMs =
    performance.now() - refreshTimes[getViewName() === "overview" ? "overview" : "status"];
  const isLoading =
    !lastFailure && performance.now() - Math.min(routeTime, refreshTimes.status) <= MAX_DATA_AGE_MS;
  const isStale = getToken() !== "" && ageMs > MAX_DATA_AGE_MS && !isLoading;
  const cause = lastFailure || "the agent has not answered yet";
  for (const banner of document.querySelectorAll(".data-age")) {
    banner.toggleAttribute("hidden", !isStale);
    banner.parentElement?.classList.toggle("stale", isStale);
    updateChildren(
      banner,
      `This page is out of date. It has had no new data for ${formatDuration(ageMs)}: ${cause}. Any other agent serves the same page.`,
    );
  }
}

/** @param {AbortSignal} signal */
async function pollStatus(signal) {
  while (!signal.aborted) {
    try {
      /** @type {Status} */
      const status = await fetchJson("v1/status");
      refreshTimes.status = performance.now();
      const { token } = status;
      updateChildren(
        getElement("server-name"),
        token?.name ?? `${status.name} · ${status.version}`,
      );
      for (const element of document.querySelectorAll(".fleet-only"))
        element.toggleAttribute("hidden", token !== undefined);
      if (getViewName() === "overview") {
        await (token ? refreshTokenOverview(token) : refreshOverview(status));
        refreshTimes.overview = performance.now();
      }
      lastFailure = "";
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof ApiError && error.status === 401)
        return changeToken("", "The agent did not accept this token.");
      lastFailure = describeError(error);
    }
    do await sleep(REFRESH_INTERVAL_MS);
    while (document.hidden);
  }
}

/** @param {AbortSignal} signal */
function showDetails(signal) {
  const { attack, site } = getRoute().parameters;
  if (!getToken() || !(attack || site)) return dialog.close();
  const title = attack ? `Attack ${attack}` : `Servers of ${site}`;
  if (!dialog.open || getElement("details-title").textContent !== title)
    getElement("details-body").replaceChildren();
  getElement("details-title").textContent = title;
  getElement("details-body").ariaBusy = "true";
  dialog.showModal();
  const loadContent = () => (attack ? loadAttack(attack) : loadServers(site ?? ""));
  void runPanel(
    { id: "details-body", loadContent, intervalMs: DETAILS_INTERVAL_MS, hasFixedCost: true },
    signal,
  );
}

async function showRoute() {
  // A fragment is never sent to a server, so a link can carry the token.
  const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linkedToken) {
    setToken(linkedToken);
    history.replaceState(null, "", "#overview");
  }
  routeTime = performance.now();
  routeController.abort();
  abortReads();
  routeController = new AbortController();
  const [{ signal }, isSignedIn, viewName] = [routeController, getToken() !== "", getViewName()];
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  if (getElement("overview-view").hidden) getElement("overview-view").ariaBusy = "true";
  for (const name of Object.keys(VIEWS))
    getElement(`${name}-view`).hidden = !isSignedIn || name !== viewName;
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href") === `#${viewName}` ? "page" : null;
  searchForms.forEach(fillForm);
  showDetails(signal);
  if (!isSignedIn) return;
  void pollStatus(signal);
  const panels = VIEWS[viewName] ?? [];
  for (const { id } of panels) getElement(id).ariaBusy = "true";
  if (document.activeElement instanceof HTMLInputElement) await sleep(INPUT_DELAY_MS);
  for (const panel of panels) void runPanel(panel, signal);
}

/**
 * @param {string} token
 * @returns {void}
 */
function changeToken(token, errorMessage = "") {
  setToken(token);
  getElement("sign-in-error").textContent = errorMessage;
  refreshTimes.status = refreshTimes.overview = performance.now();
  void showRoute();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const input = getTypedElement("token", HTMLInputElement);
  changeToken(input.value);
  input.value = "";
};
getElement("capture-form").onsubmit = downloadCapture;
getElement("sign-out").onclick = () => changeToken("");
dialog.onclose = () => {
  const { attack, site } = getRoute().parameters;
  if (getToken() && !dialog.open && (attack || site))
    location.assign(buildLink({ attack: "", site: "" }));
};
searchForms.forEach(bindForm);
for (const type of ["hashchange", "write-saved"]) addEventListener(type, () => void showRoute());
setInterval(showDataAge, AGE_CHECK_INTERVAL_MS);
await showRoute();
