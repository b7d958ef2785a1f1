// Drives the view of reports, and the page of `report --html`, in headless Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

import { buildDnsQuery, reportFlood, reportPackets, startFleet } from "./fleet.js";

const MARKUP = "<img/src=x/onerror=alert(1)>";

const { FLOODDROP, CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
assert(FLOODDROP && CHROMIUM, "FLOODDROP and CHROMIUM must be the paths of those executables");
const browser = await chromium.launch({ executablePath: CHROMIUM });
const fleet = await startFleet(FLOODDROP, 3, 1);
const floods = new AbortController();
after(() => {
  floods.abort();
  return Promise.all([browser.close(), fleet.stopFleet()]);
});

/** @param {string[]} commandArguments */
const runCommand = (...commandArguments) =>
  execFileSync(FLOODDROP, [...commandArguments, "--fleet", fleet.directory], { encoding: "utf8" });

/** @param {import("node:test").TestContext} context */
async function openPage(context) {
  const page = await browser.newPage();
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  context.after(async () => {
    if (SCREENSHOT_DIRECTORY)
      await page.screenshot({
        path: `${SCREENSHOT_DIRECTORY}/${context.name}.png`,
        fullPage: true,
      });
    await page.close();
    assert.deepEqual(problems, []);
  });
  return page;
}

runCommand("rule", "add", "dst_addr=198.18.0.1", "dst_port=53", "--mode", "observe");
for (const { sflow_address: address } of fleet.agents.slice(0, 2))
  void reportFlood(address, floods.signal);
void reportPackets(fleet.remoteSflowAddress, floods.signal, () => [buildDnsQuery(["example"])]);
for (let attempt = 0; ; attempt++) {
  assert(attempt < 200, "no report has the flood at two sites, with its sources");
  const { incidents, top_sources: sources } = JSON.parse(runCommand("report", "--json"));
  if (incidents[0]?.sites.length === 2 && incidents[0].duration_ms > 3000 && sources.length > 0)
    break;
  await sleep(200);
}

test("a flood at two sites is one incident, with its plot, sources and rules", async (context) => {
  const page = await openPage(context);
  await page.goto(`${fleet.apiUrl}/#token=${fleet.readToken}`);
  await page.getByRole("link", { name: "Report" }).click();
  await page.getByText(/^1 incident: 0 packets were dropped/).waitFor();
  await page.getByRole("row", { name: /unmitigated 198\.18\.0\.1 \S+ site0, site1/ }).waitFor();
  await page.getByRole("row", { name: /^192\.0\.2\.7 0 \d/ }).waitFor();
  await page.getByRole("row", { name: /^protocol=udp src_port=123 \d/ }).waitFor();
  await page.locator("#report-plot polyline.would-drop").waitFor();
  await page.setViewportSize({ width: 390, height: 900 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await page.setViewportSize({ width: 1400, height: 900 });
  const row = page.getByRole("row", { name: /operator drop .*dst_port=53 site1/ });
  await row.getByRole("link").click();
  await page.getByRole("heading", { name: "Incidents" }).waitFor({ state: "detached" });
  assert.equal(await page.locator("#report-list tbody tr").count(), 1);
  await page.getByLabel("Rule ID").fill(MARKUP);
  await page.getByText(/Cannot show this.*<img/).waitFor();
  assert.equal(await page.locator("#report-view img").count(), 0);
  await page.getByLabel("Rule ID").fill("");
  await page.getByRole("link", { name: /^\d{4}-\d\d-\d\d / }).click();
  await page.waitForURL(/address=198\.18\.0\.1&since=/);
  await page.getByText(/^1 incident/).waitFor();
});

test("the report and its page name a site that does not answer", async (context) => {
  const agent = fleet.agents.find(({ site }) => site === 2);
  assert(agent);
  process.kill(agent.pid, "SIGKILL");
  const page = await openPage(context);
  await page.goto(`${fleet.apiUrl}/#token=${fleet.token}`);
  await page.getByRole("link", { name: "Report" }).click();
  await page.locator("#report-list").getByText("No answer from site site2").waitFor();
  const path = `${fleet.directory}/report.html`;
  runCommand("report", "--since", "1h", "--html", path);
  await page.goto(`file://${path}`);
  await page.getByText("No answer from site site2").waitFor();
  await page.getByRole("row", { name: /198\.18\.0\.1 site0,site1 unmitigated/ }).waitFor();
  await page.locator("svg polygon.would-drop").waitFor();
});

test("a past verdict names the ended rule, and markup in its reason stays text", async (context) => {
  const terms = ["dst_addr=198.18.9.9", "src_addr=192.0.2.9"];
  const { id } = JSON.parse(runCommand("rule", "add", ...terms, "--reason", MARKUP, "--json"));
  // The form has whole seconds.
  await sleep(1000);
  const time = new Date().toISOString().slice(0, 19);
  runCommand("rule", "withdraw", id);
  assert.match(runCommand("explain", ...terms, "--at", time), new RegExp(`^drop: rule ${id} `));
  const page = await openPage(context);
  await page.goto(`${fleet.apiUrl}/#token=${fleet.readToken}`);
  await page.getByRole("link", { name: "Explain" }).click();
  await page.getByLabel("Packet", { exact: true }).fill(terms.join(" "));
  await page.getByText("this packet passed, because no rule matched").waitFor();
  await page.getByLabel("Time (UTC)").fill(time);
  await page.getByText("in site0, this packet was dropped by a rule").waitFor();
  await page.locator("#explain-list").getByRole("cell", { name: MARKUP }).waitFor();
  assert.equal(await page.locator("#explain-view img").count(), 0);
});
