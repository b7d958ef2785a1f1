// Drives the dashboard of a real fleet in headless Chromium. `.ci/dashboard` sets the variables.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

import { importRules, reportFlood, startFleet } from "./fleet.js";

const { FLOODDROP, CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
assert(FLOODDROP && CHROMIUM, "FLOODDROP and CHROMIUM must be the paths of those executables");
const browser = await chromium.launch({ executablePath: CHROMIUM });
const fleet = await startFleet(FLOODDROP);
after(() => Promise.all([browser.close(), fleet.stopFleet()]));

/**
 * Opens a page that fails the test on a script error or a request to another origin.
 * @param {TestContext} context
 * @param {string} fragment
 */
async function openPage(context, fragment = `#token=${fleet.token}`) {
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => /Content.Security.Policy/.test(message.text()) && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => new URL(request.url()).origin !== fleet.apiUrl && problems.push(request.url()),
  );
  context.after(async () => {
    if (SCREENSHOT_DIRECTORY)
      await page.screenshot({
        path: `${SCREENSHOT_DIRECTORY}/${context.name}.png`,
        fullPage: true,
      });
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(`${fleet.apiUrl}/${fragment}`);
  return page;
}

test("sign-in refuses a wrong token and accepts the read-only one", async (context) => {
  const page = await openPage(context, "");
  await page.setViewportSize({ width: 390, height: 900 });
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByText("did not accept this token").waitFor();
  await page.getByLabel("Token").fill(fleet.readToken);
  await page.keyboard.press("Enter");
  await page.getByText("No attack. Every server is current.").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await page.getByText("no data plane at site0, site1").waitFor();
  await page.getByRole("button", { name: "site1" }).click();
  await page.getByRole("row", { name: /site1-server1 .*current/ }).waitFor();
});

test("a token with prefixes shows only its own attacks and rules", async (context) => {
  /** @type {(path: string, body: object) => Promise<{token: string}>} */
  const postJson = async (path, body) => {
    const headers = { Authorization: `Bearer ${ownFleet.token}` };
    const request = { method: "POST", headers, body: JSON.stringify(body) };
    return (await fetch(`${ownFleet.apiUrl}/v1/${path}`, request)).json();
  };
  const ownFleet = await startFleet(FLOODDROP, 2, 1);
  const [page, flood] = [await browser.newPage(), new AbortController()];
  context.after(() => Promise.all([flood.abort(), page.close(), ownFleet.stopFleet()]));
  const prefixes = ["198.18.0.0/28"];
  const { token } = await postJson("tokens", { name: "shop", access: "read_only", prefixes });
  for (const dst_addr of ["198.18.0.9", "198.18.7.9"])
    await postJson("rules", { action: "drop", match: { dst_addr } });
  await page.goto(`${ownFleet.apiUrl}/#token=${token}`);
  await page.getByText("No attack on 198.18.0.0/28.").waitFor();
  assert.equal(await page.getByRole("heading", { name: "Sites" }).count(), 0);
  void reportFlood(ownFleet.remoteSflowAddress, flood.signal);
  await page.getByText("1 attack on 198.18.0.0/28.").waitFor();
  await page.locator("#attacks").getByRole("link").first().click();
  await page.getByRole("dialog").getByText("attack started").waitFor();
  await page.goto(`${ownFleet.apiUrl}/#rules`);
  await page.getByRole("row", { name: "198.18.0.9" }).waitFor();
  assert.equal(await page.getByRole("row", { name: "198.18.7.9" }).count(), 0);
  // Simultaneous floods on two customers become one attack, whose rates neither may read.
  for (const victimIndex of [1, 99])
    void reportFlood(ownFleet.agents[0]?.sflow_address ?? "", flood.signal, victimIndex);
  await page.goto(`${ownFleet.apiUrl}/#overview`);
  const row = page.locator("#attacks").getByRole("row", { name: /198\.18\.0\.2.*unknown/ });
  await row.getByRole("link").first().click();
  await page.getByRole("dialog").getByText("it has other victims too").waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /198\.18\.0\.100|null|NaN/);
});

/** @param {string} source */
async function createRule(source, mode = "enforce") {
  const response = await fetch(`${fleet.apiUrl}/v1/rules`, {
    method: "POST",
    headers: { Authorization: `Bearer ${fleet.token}` },
    body: JSON.stringify({ action: "drop", match: { src_addr: source }, mode }),
  });
  assert.equal(response.status, 201);
  return response.headers.get("location") ?? "";
}

/**
 * @param {Page} page
 * @param {string} source
 */
function locateWithdrawButton(page, source) {
  return page.getByRole("row", { name: source }).getByRole("button");
}

test("a flood at two sites is one victim, and stays visible after its withdrawal", async (context) => {
  const flood = new AbortController();
  context.after(() => flood.abort());
  for (const agent of fleet.agents) void reportFlood(agent.sflow_address, flood.signal);
  const page = await openPage(context);
  await page.setViewportSize({ width: 390, height: 844 });
  // The samples come from sFlow, so nothing drops the flood.
  await page
    .getByText("2 attacks on 198.18.0.1 at 2 sites. Not stopped for 1 victim. Dropping 0 pps")
    .waitFor();
  const victimLink = page.locator("#victims").getByRole("link");
  assert(((await victimLink.boundingBox())?.y ?? Infinity) < 400);
  if (SCREENSHOT_DIRECTORY)
    await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/phone.png`, fullPage: true });
  await victimLink.click();
  const details = page.getByRole("dialog", { name: /Attack \d-[\da-f]{16}/ });
  await details.getByText("attack started").waitFor();
  await details.getByText("the site has no data plane").waitFor();
  await details.getByText("samples of the attacked service").waitFor();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    details.getByText("Download pcap").click(),
  ]);
  assert(readFileSync(await download.path()).includes(Buffer.from([198, 18, 0, 1])));

  const withdrawButton = details.getByRole("button", { name: "Withdraw" }).first();
  assert(await withdrawButton.evaluate((button) => button.getBoundingClientRect().right < 390));
  await withdrawButton.click();
  await page.getByText("Every automatic rule that overlaps this match ends too").waitFor();
  await page.getByLabel("Your name").fill("alice");
  await page.getByLabel("Reason").fill("<b>load test</b>");
  await page.getByRole("button", { name: "Withdraw on every server" }).click();
  await details.getByRole("button", { name: "Close" }).click();
  await page
    .locator("#headline.critical", { hasText: "passes, because its rule was withdrawn" })
    .waitFor();
  // An attack ends 3 s after its last measurement.
  await sleep(5000);
  await page.locator("#headline", { hasText: "2 attacks on 198.18.0.1" }).waitFor();
  await page.locator("#victims").getByText("suppressed").waitFor();
  flood.abort();
  await page.locator("#attacks").getByText("ended, suppressed").first().waitFor();

  await page.getByRole("link", { name: "Suppressions" }).click();
  const clearButtons = page.getByRole("button", { name: "Clear", exact: true });
  await clearButtons.first().click();
  const lastButton = clearButtons.nth((await clearButtons.count()) - 1);
  await page.getByRole("button", { name: "Clear on every server" }).click();
  await lastButton.waitFor({ state: "detached" });
  await page.getByRole("link", { name: "History" }).click();
  await page
    .getByRole("row", { name: /withdraw .* alice \(unverified\): <b>load test<\/b>/ })
    .first()
    .waitFor();

  await page.getByLabel("Address or prefix").fill("198.18.0.1");
  await page.getByLabel("Category").selectOption({ label: "Policy, overrides and suppressions" });
  await page.waitForURL(/(?=.*category=policy)(?=.*198\.18\.0\.1)/);
  await page.reload();
  await page
    .locator("#history-list")
    .getByRole("row", { name: /the suppression for rule .* ended/ })
    .first()
    .waitFor();
});

test("the headline says that a rate-limited or an allowlisted flood passes", async (context) => {
  let attackCount = 0;
  const page = await openPage(context);
  await page.route(/v1\/fleet\?/, async (route) => {
    const json = await (await route.fetch()).json();
    const alerts = { allowlisted_flood: ["site0"] };
    await route.fulfill({ json: { ...json, attack_count: attackCount, alerts } });
  });
  await page
    .locator("#headline.critical", { hasText: /^The allowlist has let a flood pass/ })
    .waitFor();
  attackCount = 1;
  const rates = { excess_pps: 1e6, passed_pps: 7e5, dropped_pps: 3e5 };
  const victim = {
    victim: "198.18.0.9",
    status: "rate_limited",
    attack_id: "0-1",
    sites: [0],
    status_sites: [0],
    ...rates,
  };
  await page.route(/v1\/fleet\/victims/, (route) => route.fulfill({ json: { victims: [victim] } }));
  await page.getByText("Not stopped, only limited, for 1 victim.").waitFor();
});

test("the age of the overview includes the time in another view", async (context) => {
  const page = await openPage(context);
  await page.getByText("Replication lag").waitFor();
  await page.getByRole("link", { name: "Rules" }).click();
  // The page waits a second between these requests.
  for (let count = 0; count < 8; count++) await page.waitForResponse(/v1\/status/);
  await page.route(/v1\//, (route) => route.abort());
  await page.getByRole("link", { name: "Overview" }).click();
  const warning = page.locator("main").getByText("This page is out of date");
  await warning.waitFor();
  assert.doesNotMatch(await warning.innerText(), /no new data for [0-4] s/);
});

test("a search and an open attack survive a reload and the Back button", async (context) => {
  const page = await openPage(context);
  await page.getByRole("link", { name: "History" }).click();
  await page.getByLabel("Address or prefix").fill("198.18.0.300");
  assert.doesNotMatch(await page.locator("#history-list .error").innerText(), /deserialize/);
  await page.getByLabel("Address or prefix").fill("198.18.0.0/24");
  await page
    .getByRole("row", { name: /198\.18\.0\.1 .*site1/ })
    .getByRole("link")
    .first()
    .click();
  await page.reload();
  await page.getByRole("dialog").getByText("198.18.0.1 at site1").waitFor();
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  assert.equal(await page.getByLabel("Address or prefix").inputValue(), "198.18.0.0/24");
  await page.goForward();
  await page.getByRole("dialog").getByText("198.18.0.1 at site1").waitFor();
});

test("a slow withdrawal affects neither the next dialog nor the focused row", async (context) => {
  const [first, second, third] = ["100.64.0.0/22", "100.64.0.0/23", "100.64.0.0/24"];
  const [firstPath, secondPath] = [await createRule(first), await createRule(second)];
  await createRule(third);
  const page = await openPage(context);
  const release = new EventTarget();
  await page.route(
    (url) => url.pathname === firstPath,
    (route) => once(release, "release").then(() => route.continue()),
  );
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByLabel("Search rules").fill("src_addr=100.64.0.9");
  await locateWithdrawButton(page, first).click();
  await page.getByLabel("Reason").fill("first reason");
  await page.keyboard.press("Enter");
  await page.getByText("cannot be cancelled").waitFor();
  await page.getByRole("button", { name: "Close" }).click();
  await locateWithdrawButton(page, third).click();
  assert.equal(await page.getByLabel("Reason").inputValue(), "");
  release.dispatchEvent(new Event("release"));
  await page.getByText(`Withdraw rule ${firstPath.split("/").at(-1)}. Saved.`).waitFor();
  await page.getByRole("button", { name: "Cancel" }).click();

  await fetch(fleet.apiUrl + secondPath, {
    method: "DELETE",
    headers: { Authorization: `Bearer ${fleet.token}` },
  });
  await locateWithdrawButton(page, second).waitFor({ state: "detached" });
  assert(await locateWithdrawButton(page, third).evaluate((button) => button.matches(":focus")));
});

/**
 * Opens the dialog that withdraws the rule for `source`.
 * @param {TestContext} context
 * @param {string} source
 */
async function openWithdrawal(context, source) {
  const page = await openPage(context);
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByLabel("Search rules").fill(source);
  await locateWithdrawButton(page, source).click();
  return { page, submitButton: page.getByRole("button", { name: "Withdraw on every server" }) };
}

test("a withdrawal ends a renewed rule, and not one whose match has changed", async (context) => {
  const headers = { Authorization: `Bearer ${fleet.token}` };
  for (const [source, newSource] of /** @type {const} */ ([
    ["100.68.0.1", "100.68.0.0/24"],
    ["100.69.0.1", "100.69.0.1"],
  ])) {
    const url = fleet.apiUrl + (await createRule(source));
    const { page, submitButton } = await openWithdrawal(context, source);
    const body = JSON.stringify({ action: "drop", match: { src_addr: newSource }, ttl_s: 900 });
    assert.equal((await fetch(url, { method: "PUT", headers, body })).status, 200);
    await submitButton.click();
    if (newSource === source) await submitButton.waitFor({ state: "hidden" });
    else await page.getByText("The rule has changed").waitFor();
    assert.equal((await fetch(url, { headers })).status, newSource === source ? 404 : 200);
  }
});

test("a withdrawal whose reply was lost is saved when it is repeated", async (context) => {
  const path = await createRule("100.70.0.1");
  const { page, submitButton } = await openWithdrawal(context, "100.70.0.1");
  await page.route(
    (url) => url.pathname === path,
    (route) => route.fetch().then(() => route.abort()),
    { times: 1 },
  );
  await submitButton.click();
  await page.getByText("The outcome is unknown").waitFor();
  await submitButton.click();
  await submitButton.waitFor({ state: "hidden" });
});

test("the dialog counts a reason's excess in characters, and closes on Back", async (context) => {
  await createRule("100.71.0.1");
  const { page, submitButton } = await openWithdrawal(context, "100.71.0.1");
  const input = page.getByLabel("Reason");
  await input.fill("洪".repeat(90));
  assert.equal(
    await input.evaluate((/** @type {HTMLInputElement} */ element) => element.validationMessage),
    "This is 5 characters too long.",
  );
  await page.goBack();
  await submitButton.waitFor({ state: "hidden" });
});

test("a history search takes a date, and says when the records start", async (context) => {
  const page = await openPage(context);
  await page.getByRole("link", { name: "History" }).click();
  await page.getByLabel("Address or prefix").fill("100.127.0.1");
  await page.getByLabel("From (UTC)").fill("2020-02-28");
  await page.getByText("This server's records start at").waitFor();
  await Promise.all([
    page.waitForRequest(/since_unix_ms=1582848000000&until_unix_ms=1582934399999/),
    page.getByLabel("To", { exact: true }).fill("2020-02-28"),
  ]);
  await page.getByLabel("To", { exact: true }).fill("2020-02-30");
  await page.getByText('"2020-02-30" is not a time').first().waitFor();
});

test("a distant IPv6 attack has a visible link, its rules, and current details", async (context) => {
  const victim = "2001:db8:1234:5678:9abc:def0:1234:5678";
  await createRule(victim);
  const attack = {
    ...{ id: "1-0000000000000001", site: 1, victim, active: false, status: "unmitigated" },
    ...{ status_reason: "first reason", started_at_unix_ms: Date.now() - 1000, duration_ms: 1000 },
    ...{ peak_pps: 1e6, peak_bps: 1e9, dropped_packets: 28e6, passed_packets: 72e6 },
    ...{ missing_evidence: [], suggested_match: null, matches: [{ dst_addr: victim }] },
    evidence: {
      ...{ baseline_pps: 0, threshold_pps: 1, example_headers: [] },
      factors: [
        { name: "reflection", points: 16 },
        { name: "small_sample", points: -3 },
      ],
    },
  };
  const page = await openPage(context);
  await page.route(/v1\/attacks\?/, (route) =>
    route.fulfill({ json: { attacks: [attack], active_count: 0 } }),
  );
  await page.route(/v1\/attacks\/1-/, (route) =>
    sleep(1200).then(() => route.fulfill({ json: attack })),
  );
  // The page may have listed the fleet's own attacks before the routes were set.
  const link = page.locator("#attacks").getByRole("link", { name: "0000000000000001" });
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    await link.waitFor();
    assert((await link.evaluate((element) => element.getBoundingClientRect().right)) < width);
  }
  await link.click();
  const details = page.getByRole("dialog");
  await details.getByText("Total: 13 points").waitFor();
  await details.getByText("72 M").waitFor();
  await details.getByRole("row", { name: `src_addr=${victim}` }).waitFor();
  for (const reason of ["second reason", "third reason"]) {
    attack.status_reason = reason;
    // A backoff for these replies would be 24 s.
    await details.getByText(reason).waitFor({ timeout: 20_000 });
  }
});

test("a full uplink is in the headline, and a warning stays in view on a phone", async (context) => {
  const page = await openPage(context);
  await page.setViewportSize({ width: 390, height: 400 });
  await page.route(/v1\/fleet\?/, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, alerts: { uplink_full: ["site1"] } } });
  });
  await page.locator("#headline.critical", { hasText: "The uplink is full at site1." }).waitFor();
  await page.locator("#sites").scrollIntoViewIfNeeded();
  await page.route(/v1\/status/, (route) => route.abort());
  const warning = page.locator("main > .data-age");
  await warning.waitFor();
  const box = await warning.boundingBox();
  assert(box && box.y >= 0 && box.y + box.height <= 400);
});

test("a rule in observe mode is shown as only counting", async (context) => {
  await createRule("100.67.0.1", "observe");
  const page = await openPage(context);
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByRole("row", { name: /drop, only counting .*100.67.0.1/ }).waitFor();
});

test("a history search includes its last minute, and shows the policy", async (context) => {
  const policyUrl = `${fleet.apiUrl}/v1/policy`;
  const headers = { Authorization: `Bearer ${fleet.token}` };
  const policy = await (await fetch(policyUrl, { headers })).json();
  const body = JSON.stringify({ ...policy, suppress_s: 601 });
  assert.equal((await fetch(policyUrl, { method: "PUT", headers, body })).status, 200);
  const minute = new Date().toISOString().slice(0, 16);
  const page = await openPage(context);
  await page.getByRole("link", { name: "History" }).click();
  await page.getByText("suppress_s=601").waitFor();
  const [request] = await Promise.all([
    page.waitForRequest(/v1\/history.*until_unix_ms=\d/),
    page.getByLabel("To", { exact: true }).fill(minute),
  ]);
  const untilUnixMs = Number(new URL(request.url()).searchParams.get("until_unix_ms"));
  assert.equal(new Date(untilUnixMs).toISOString(), `${minute}:59.999Z`);
});

test("a panel warns during one slow reply, and then refreshes as before", async (context) => {
  const page = await openPage(context);
  const release = new EventTarget();
  await page.route(
    (url) => url.pathname === "/v1/rules",
    (route) => once(release, "release").then(() => route.continue()),
    { times: 1 },
  );
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByText("This is out of date").first().waitFor();
  release.dispatchEvent(new Event("release"));
  await page.locator("#rule-list:not([aria-busy])").waitFor();
  await createRule("100.67.0.2");
  // A backoff for that reply would be 30 s.
  await page.getByRole("row", { name: "100.67.0.2" }).waitFor({ timeout: 25_000 });
});

test("a full rule table is paginated and searched by the agent", async (context) => {
  await importRules(fleet, 100_000);
  const page = await openPage(context);
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByRole("button", { name: "Next" }).click();
  await page.getByText("src_addr=10.0.0.60").waitFor();
  assert.equal(await page.locator("#rule-list tbody tr").count(), 50);
  await page.getByLabel("Search rules").fill("10.1.130.180/30");
  await page.getByText("src_addr=10.1.130.183").waitFor();
  assert.equal(await page.locator("#rule-list tbody tr").count(), 4);
  await page.getByLabel("Search rules").fill("dst_port=eighty");
  await page
    .locator("#rule-list")
    .getByText(/Cannot show this: .*eighty/)
    .waitFor();
});

test("among 300 sites the unreachable one comes first, and a refresh keeps the focus", async (context) => {
  const page = await openPage(context);
  // One machine cannot run 300 sites in a quick test, so the reply repeats a real site.
  await page.route(/v1\/fleet\?/, async (route) => {
    const json = await (await route.fetch()).json();
    json.sites = Array.from({ length: 300 }, (_, site) => ({
      ...json.sites[0],
      site,
      name: `site${site}`,
      reachable: site !== 217,
      error: "timed out",
    }));
    await route.fulfill({ json });
  });
  const tiles = page.locator("#sites button");
  await tiles.nth(299).focus();
  assert.match(await tiles.first().innerText(), /site217\s+unreachable/);
  await page.getByText("plot omits the unreachable sites: site217.").waitFor();
  for (let count = 0; count < 2; count++) await page.waitForResponse(/v1\/fleet\?/);
  assert.match(await page.locator(":focus").innerText(), /site299/);
});

test("a pending search does not delay the overview, and a paused agent shows the data's age", async (context) => {
  const page = await openPage(context);
  await page.route(/v1\/(history|attacks.*since)/, () => undefined);
  await Promise.all([
    page.waitForRequest(/v1\/history/),
    page.getByRole("link", { name: "History" }).click(),
  ]);
  await page.getByRole("link", { name: "Overview" }).click();
  for (let count = 0; count < 3; count++)
    await page.waitForResponse(/v1\/traffic/, { timeout: 10_000 });
  const [agent] = fleet.agents;
  assert(agent);
  const warning = page.locator("main").getByText("This page is out of date");
  process.kill(agent.pid, "SIGSTOP");
  try {
    await warning.filter({ hasText: "no new data for 3 s" }).waitFor();
  } finally {
    process.kill(agent.pid, "SIGCONT");
  }
  await warning.waitFor({ state: "hidden" });
});

test("a browser that trusts browser-ca.pem signs in and withdraws a rule over TLS", async (context) => {
  const agent = fleet.agents.at(-1);
  assert(agent);
  process.kill(agent.pid, "SIGKILL");
  const home = join(fleet.directory, "browser");
  const database = join(home, ".pki/nssdb");
  mkdirSync(database, { recursive: true });
  const runCertutil = (/** @type {string[]} */ ...options) =>
    execFileSync("certutil", ["-d", `sql:${database}`, ...options]);
  runCertutil("-N", "--empty-password");
  runCertutil("-A", "-t", "C,,", "-n", "flooddrop", "-i", join(fleet.directory, "browser-ca.pem"));
  const tlsBrowser = await chromium.launch({
    executablePath: CHROMIUM,
    env: { ...process.env, HOME: home },
  });

  // An agent serves TLS at any address other than a loopback one.
  const [executable, ...options] = agent.command;
  const configPath = options.at(-1) ?? "";
  writeFileSync(
    configPath,
    readFileSync(configPath, "utf8").replace(/^api_address = "[\d.]+/m, 'api_address = "0.0.0.0'),
  );
  const child = spawn(executable, options, { stdio: ["ignore", "ignore", "pipe"] });
  const exit = once(child, "exit");
  context.after(() => Promise.all([tlsBrowser.close(), child.kill(), exit]));
  for await (const output of child.stderr) if (String(output).includes("agent started")) break;

  await createRule("100.65.0.1");
  const page = await tlsBrowser.newPage();
  await page.goto(`${agent.api_url.replace("http:", "https:")}/#rules?search=100.65.0.1`);
  await page.getByLabel("Token").fill(fleet.token);
  await page.keyboard.press("Enter");
  await locateWithdrawButton(page, "100.65.0.1").click();
  await page.getByRole("button", { name: "Withdraw on every server" }).click();
  await page.getByText("No matching rules on this server").waitFor();
});
