// Requests to the agent that served the page.

const TOKEN_KEY = "flooddrop-token";
const REQUEST_TIMEOUT_MS = 12_000;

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
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""));
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`${path}?${query}`, {
    method,
    headers: { ...headers, Authorization: `Bearer ${getToken()}` },
    cache: "no-store",
    signal: method === "GET" ? AbortSignal.any([timeout, readController.signal]) : timeout,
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
