// Requests to the agent that served the page.

const TOKEN_KEY = "flooddrop-token";
const REQUEST_TIMEOUT_MS = 12_000;
const DOWNLOAD_TIMEOUT_MS = 120_000;

let readController = new AbortController();

/** Aborts every read in progress. A browser opens only six connections to one agent. */
export function abortReads() {
  readController.abort();
  readController = new AbortController();
}

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

/**
 * Sends a request, and throws an {@link ApiError} unless it succeeds.
 * @param {string} path Relative to the page, so that a proxy can add a prefix.
 * @param {Record<string, string>} parameters Those with an empty value are left out.
 * @param {Record<string, string>} headers
 */
export async function sendRequest(path, parameters = {}, method = "GET", headers = {}) {
  const signal = createSignal(method === "GET", REQUEST_TIMEOUT_MS);
  return fetchResponse(path, parameters, { method, headers, signal });
}

/**
 * Sends a `POST` that changes nothing. Without `durationMs` it is a read, which a change of the view aborts.
 * @param {string} path
 * @param {object} body
 * @param {Record<string, string>} parameters
 */
export async function postJson(path, body, parameters = {}, durationMs = 0) {
  const timeoutMs = durationMs > 0 ? durationMs + DOWNLOAD_TIMEOUT_MS : REQUEST_TIMEOUT_MS;
  const signal = createSignal(durationMs === 0, timeoutMs);
  return fetchResponse(path, parameters, { method: "POST", body: JSON.stringify(body), signal });
}

/**
 * @param {boolean} isRead
 * @param {number} timeoutMs
 */
function createSignal(isRead, timeoutMs) {
  const timeout = AbortSignal.timeout(timeoutMs);
  return isRead ? AbortSignal.any([timeout, readController.signal]) : timeout;
}

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {RequestInit} options
 */
async function fetchResponse(path, parameters, options) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""));
  const response = await fetch(`${path}?${query}`, {
    ...options,
    headers: { ...options.headers, Authorization: `Bearer ${getToken()}` },
    cache: "no-store",
  });
  if (!response.ok) {
    const body = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
    throw new ApiError(response.status, body.message);
  }
  return response;
}

/**
 * @template Body
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @returns {Promise<Body>}
 */
export async function fetchJson(path, parameters = {}) {
  return (await sendRequest(path, parameters)).json();
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof ApiError) return error.message.replace(/^\w+: /, "");
  return `the agent did not answer (${error instanceof Error ? error.message : String(error)})`;
}
