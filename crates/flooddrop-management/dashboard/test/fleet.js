// A real local fleet for the browser tests, and synthetic sFlow to its loopback ports.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const MAX_FLOOD_DATAGRAMS = 6000;

/** @param {string} executable */
export async function startFleet(executable, siteCount = 2, serversPerSite = 2, replicaCount = 1) {
  const directory = mkdtempSync(join(tmpdir(), "flooddrop-dashboard-"));
  const options = [
    "--directory",
    directory,
    "--sites",
    String(siteCount),
    "--servers-per-site",
    String(serversPerSite),
    "--rule-limit",
    "102000",
    "--log-replicas",
    String(replicaCount),
  ];
  const launcher = spawn(executable, ["fleet", "up", ...options], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(launcher, "exit");
  const manifestPath = join(directory, "fleet.json");
  while (!existsSync(manifestPath)) {
    assert.equal(launcher.exitCode, null, "fleet up exited before the fleet was ready");
    await sleep(50);
  }
  /** @type {{token: string, read_token: string, nodes: {role: string, site: number, api_url: string, sflow_address: string, pid: number, command: [string, ...string[]]}[]}} */
  const manifest = JSON.parse(readFileSync(manifestPath, "utf8"));
  const [localAgent, remoteAgent] = [0, 1].map((site) =>
    manifest.nodes.find((node) => node.role === "agent" && node.site === site),
  );
  assert(localAgent && remoteAgent);
  const stopFleet = async () => {
    launcher.kill();
    await exit;
    rmSync(directory, { recursive: true });
  };
  return {
    directory,
    token: manifest.token,
    readToken: manifest.read_token,
    apiUrl: localAgent.api_url,
    remoteSflowAddress: remoteAgent.sflow_address,
    agents: manifest.nodes.filter((node) => node.role === "agent"),
    stopFleet,
  };
}

/**
 * Imports rules that drop consecutive sources, from 10.0.0.0.
 * @param {{apiUrl: string, token: string}} fleet
 * @param {number} ruleCount
 */
export async function importRules(fleet, ruleCount) {
  const rules = Array.from({ length: ruleCount }, (_, index) => ({
    action: "drop",
    match: { src_addr: `10.${index >> 16}.${(index >> 8) & 255}.${index & 255}` },
  }));
  const request = {
    method: "POST",
    headers: { Authorization: `Bearer ${fleet.token}` },
    body: JSON.stringify({ rules }),
  };
  assert.equal((await fetch(`${fleet.apiUrl}/v1/rules/import`, request)).status, 201);
}

/**
 * Returns the words of an NTP reply.
 * @param {number} victimIndex The offset of the destination from 198.18.0.1.
 */
function buildNtpReply(victimIndex) {
  const ipHeader = [0x450001d4, 0, 0x32110000, randomInt(2 ** 32), 0xc6120001 + victimIndex];
  return [...ipHeader, (123 << 16) | randomInt(1024, 65_536), 448 << 16, 0x9700032a];
}

/**
 * Returns the words of a padded DNS query to 198.18.0.1.
 * @param {string[]} labels
 */
export function buildDnsQuery(labels) {
  const name = Buffer.alloc(64);
  name.write(
    `${labels.map((label) => String.fromCharCode(label.length) + label).join("")}\0\0\x01\0\x01`,
  );
  const words = Array.from({ length: 16 }, (_, index) => name.readUInt32BE(4 * index));
  const ipHeader = [0x45000068, 0, 0x32110000, 0xc0000207, 0xc6120001];
  return [...ipHeader, (4000 << 16) | 53, 84 << 16, 0x100, 1 << 16, 0, ...words];
}

/**
 * Returns the XDR words of one flow sample, at 1 in 5,000.
 * @param {number[]} packet
 */
function buildFlowSample(packet) {
  const rawHeaderRecord = [11, 468, 0, 4 * packet.length, ...packet];
  const sample = [0, 0, 5000, 0, 0, 0, 0, 1, 1, 4 * rawHeaderRecord.length, ...rawHeaderRecord];
  return [1, 4 * sample.length, ...sample];
}

/**
 * Reports a flood of about 10 Mpps until `signal` aborts, for a minute at most.
 * @param {string} sflowAddress
 * @param {AbortSignal} signal
 */
export function reportFlood(sflowAddress, signal, victimIndex = 0) {
  return reportPackets(sflowAddress, signal, () =>
    Array.from({ length: 20 }, () => buildNtpReply(victimIndex)),
  );
}

/**
 * Reports the packets of `buildBatch` every 10 ms until `signal` aborts, for a minute at most.
 * @param {string} sflowAddress
 * @param {AbortSignal} signal
 * @param {() => number[][]} buildBatch
 */
export async function reportPackets(sflowAddress, signal, buildBatch) {
  const { hostname, port } = new URL(`udp://${sflowAddress}`);
  const socket = createSocket("udp4");
  for (let sequence = 0; sequence < MAX_FLOOD_DATAGRAMS && !signal.aborted; sequence++) {
    const samples = buildBatch().map(buildFlowSample);
    const words = [5, 1, 0x7f000001, 0, sequence, 0, samples.length, ...samples.flat()];
    const datagram = Buffer.alloc(4 * words.length);
    words.forEach((word, index) => datagram.writeUInt32BE(word, 4 * index));
    socket.send(datagram, Number(port), hostname);
    await sleep(10);
  }
  socket.close();
}
