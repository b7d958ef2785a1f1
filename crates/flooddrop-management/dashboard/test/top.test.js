// Drives the view of the heaviest traffic in headless Chromium. `.ci/dashboard` sets the variables.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import { chromium } from "playwright-core";

import { buildDnsQuery, reportPackets, startFleet } from "./fleet.js";

const MARKUP = "<img/src=x/onerror=alert(1)>";

const { FLOODDROP, CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
assert(FLOODDROP && CHROMIUM, "FLOODDROP and CHROMIUM must be the paths of those executables");
const browser = await chromium.launch({ executablePath: CHROMIUM });
const fleet = await startFleet(FLOODDROP, 3, 1);
after(() => Promise.all([browser.close(), fleet.stopFleet()]));

/**
 * Opens the view while the second site reports a flood of random subdomains.
 * @param {import("node:test").TestContext} context
 * @param {string} token
 */
async function openView(context, token) {
  const [page, flood] = [await browser.newPage(), new AbortController()];
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  context.after(async () => {
    flood.abort();
    if (SCREENSHOT_DIRECTORY)
      await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${context.name}.png` });
    await page.close();
    assert.deepEqual(problems, []);
  });
  void reportPackets(fleet.remoteSflowAddress, flood.signal, () => [
    ...[0, 1].map(() => buildDnsQuery([randomUUID(), "bank", "example"])),
    buildDnsQuery([MARKUP, "shop", "example"]),
  ]);
  await page.goto(`${fleet.apiUrl}/#token=${token}`);
  await page.getByRole("link", { name: "Top" }).click();
  return page;
}

test("a flooded suffix leads, markup in a name stays text, and a capture is saved", async (context) => {
  const page = await openView(context, fleet.token);
  await page.locator("#top-list").getByRole("link", { name: "53", exact: true }).click();
  await page.waitForURL(/match=dst_port%3D53/);
  await page.getByLabel("Group by").fill("dns_name");
  await page.getByRole("cell", { name: `${MARKUP}.shop.example` }).waitFor();
  assert.match(await page.locator("#top-list tbody tr").first().innerText(), /^bank\.example\s/);
  assert.equal(await page.locator("#top-view img").count(), 0);
  await page.getByRole("spinbutton", { name: "Packets" }).fill("30");
  await page.getByLabel("Note for the history").fill(MARKUP);
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Capture matching packets" }).click();
  assert(readFileSync(await (await download).path()).includes(MARKUP));
  await page.getByText("Captured 30 packets.").waitFor();
  await page.setViewportSize({ width: 390, height: 900 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await page.setViewportSize({ width: 1400, height: 900 });
  await page.goto(`${fleet.apiUrl}/#history?category=policy`);
  await page.getByRole("row", { name: /started a capture at all sites.*<img/ }).waitFor();
  assert.equal(await page.locator("#history-view img").count(), 0);
});

test("a name selects its queries, and markup in a rule's name stays text", async (context) => {
  const page = await openView(context, fleet.token);
  await page.getByLabel("Group by").fill("dns_name");
  await page.getByRole("link", { name: `${MARKUP}.shop.example` }).click();
  await page.getByRole("link", { name: "bank.example" }).waitFor({ state: "detached" });
  await page.getByRole("link", { name: `${MARKUP}.shop.example` }).waitFor();
  const match = { dst_addr: "198.18.0.9", payload: "2:00/80", dns_name: `${MARKUP}.example` };
  const response = await page.request.post(`${fleet.apiUrl}/v1/rules`, {
    headers: { Authorization: `Bearer ${fleet.token}` },
    data: { action: "drop", match },
  });
  assert.equal(response.status(), 201);
  await page.getByRole("link", { name: "Rules" }).click();
  await page.getByRole("row", { name: /2:00\/80.*\\060img/ }).waitFor();
  assert.equal(await page.locator("#rules-view img").count(), 0);
});

test("a set leads to its rules, and one without rules can be removed", async (context) => {
  const page = await openView(context, fleet.token);
  const headers = { Authorization: `Bearer ${fleet.token}` };
  for (const name of ["bots", "unused"]) {
    const url = `${fleet.apiUrl}/v1/sets/${name}?reason=${encodeURIComponent(MARKUP)}`;
    assert((await page.request.put(url, { headers, data: { addresses: ["192.0.2.0/24"] } })).ok());
  }
  const data = { action: "rate_limit", pps: 50, per_source: true, match: { src_addr: "@bots" } };
  assert((await page.request.post(`${fleet.apiUrl}/v1/rules`, { headers, data })).ok());
  await page.getByRole("link", { name: "Rules" }).click();
  const sets = page.locator("#set-list");
  await sets.getByRole("link", { name: "bots" }).click();
  await page.waitForURL(/search=src_addr%3D%40bots/);
  await page.getByRole("row", { name: /limit 50.*per source.*@bots/ }).waitFor();
  await sets
    .getByRole("row", { name: /unused.*<img/ })
    .getByRole("button")
    .click();
  assert.equal(await sets.getByRole("button").count(), 1);
  assert.equal(await page.locator("#rules-view img").count(), 0);
  await page.getByRole("dialog").getByRole("textbox").last().fill("test");
  await page.getByRole("button", { name: "Remove on every server" }).click();
  await sets.getByRole("link", { name: "unused" }).waitFor({ state: "detached" });
});

test("the read-only token sees headers, and no names or payloads", async (context) => {
  const page = await openView(context, fleet.readToken);
  await page.getByRole("row", { name: /198\.18\.0\.1 udp 53/ }).waitFor();
  await page.getByRole("button", { name: "Capture matching packets" }).click();
  await page.getByText("Cannot capture: the token is read-only").waitFor();
  await page.getByLabel("Group by").fill("dns_name");
  await page.getByText("needs an operator's token without prefixes").waitFor();
  await page.getByLabel("Match").fill(MARKUP.replaceAll("=", ""));
  await page.getByText(/"<img.*" is not a condition/).waitFor();
});

test("a site that does not answer is named in the table and in a capture", async (context) => {
  const agent = fleet.agents.find(({ site }) => site === 2);
  assert(agent);
  process.kill(agent.pid, "SIGKILL");
  const page = await openView(context, fleet.token);
  await page.locator("#top-list").getByText("No answer from site site2").waitFor();
  await page.getByRole("button", { name: "Capture matching packets" }).click();
  await page.locator("#capture-status").getByText("No answer from site site2").waitFor();
});
