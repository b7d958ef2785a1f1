// The dialog that confirms and sends a withdrawal, or the clearing of a suppression.

/** @import { Match } from "./types.js" */
import { ApiError, describeError, sendRequest } from "./api.js";
import { createButton, createElement, createMatch, getElement, getTypedElement } from "./dom.js";
import { formatCount } from "./format.js";

/**
 * @typedef {object} Deletion
 * @property {string} path
 * @property {string} title
 * @property {Match} match
 * @property {string} effect
 * @property {string} buttonText
 * @property {{version: number, fetchEqualVersion: () => Promise<number | null>}} [precondition]
 *   The version that the user saw, and a later one that looks the same, such as a renewal.
 */

/** The agent's limits, in bytes of UTF-8. */
const [MAX_USER_BYTES, MAX_REASON_BYTES] = [64, 256];
const PRECONDITION_FAILED = 412;

const dialog = getTypedElement("confirmation", HTMLDialogElement);
const userInput = getTypedElement("confirmation-user", HTMLInputElement);
const reasonInput = getTypedElement("confirmation-reason", HTMLInputElement);
/**
 * What the dialog was last opened for. The reply to an earlier request must not change it.
 * @type {Deletion | null}
 */
let currentDeletion = null;
getElement("confirmation-cancel").onclick = () => dialog.close();
addEventListener("hashchange", () => dialog.close());
limitByteCount(userInput, MAX_USER_BYTES);
limitByteCount(reasonInput, MAX_REASON_BYTES);

/**
 * @param {HTMLInputElement} input
 * @param {number} maxBytes
 */
function limitByteCount(input, maxBytes) {
  input.oninput = () => {
    const text = input.value.trim();
    const { read } = new TextEncoder().encodeInto(text, new Uint8Array(maxBytes));
    const excessCount = [...text.slice(read)].length;
    input.setCustomValidity(
      excessCount > 0 ? `This is ${formatCount(excessCount, "character")} too long.` : "",
    );
  };
}

function generateKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * @param {boolean} isPending
 * @param {string} message
 */
function showProgress(isPending, message) {
  getTypedElement("confirmation-submit", HTMLButtonElement).disabled = isPending;
  getElement("confirmation-cancel").textContent = message ? "Close" : "Cancel";
  getElement("confirmation-progress").textContent = message;
}

/**
 * Returns a function that sends `deletion`, and returns why that failed, or the empty string.
 * While the outcome is unknown, it repeats the same request, which the log applies only once.
 * @param {Deletion} deletion
 */
function createSender({ path, precondition }) {
  let version = precondition?.version;
  /** @type {{key: string, author: Record<string, string>} | null} */
  let request = null;
  /**
   * @param {Record<string, string>} author
   * @returns {Promise<string>}
   */
  const sendDeletion = async (author) => {
    request ??= { key: generateKey(), author };
    try {
      await sendRequest(path, request.author, "DELETE", {
        "Idempotency-Key": request.key,
        ...(version === undefined ? {} : { "If-Match": `"${version}"` }),
      });
      dispatchEvent(new Event("write-saved"));
      return "";
    } catch (error) {
      if (!(error instanceof ApiError && error.status < 500))
        return `The outcome is unknown: ${describeError(error)}`;
      request = null;
      if (error.status !== PRECONDITION_FAILED) return `Not saved: ${describeError(error)}`;
    }
    const equalVersion = await precondition?.fetchEqualVersion().catch(() => null);
    if (!equalVersion || equalVersion === version)
      return "Not saved: The rule has changed. Close this, and check it again";
    version = equalVersion;
    return sendDeletion(author);
  };
  return sendDeletion;
}

/**
 * @param {Deletion} deletion
 * @param {ReturnType<typeof createSender>} sendDeletion
 */
async function submitDeletion(deletion, sendDeletion) {
  showProgress(
    true,
    "The request is sent and cannot be cancelled. Its outcome will appear on this page.",
  );
  const failure = await sendDeletion({
    user: userInput.value.trim(),
    reason: reasonInput.value.trim(),
  });
  if (dialog.open && currentDeletion === deletion)
    return failure ? showProgress(false, failure) : dialog.close();
  const notice = createElement(
    "li",
    failure ? "critical" : "good",
    `${deletion.title}. ${failure || "Saved"}. `,
  );
  notice.append(createButton("", () => notice.remove(), "Dismiss"));
  getElement("notices").append(notice);
}

/** @param {Deletion} deletion */
export function confirmDeletion(deletion) {
  currentDeletion = deletion;
  getElement("confirmation-title").textContent = `${deletion.title}?`;
  getElement("confirmation-match").replaceChildren(createMatch(deletion.match));
  getElement("confirmation-effect").textContent = deletion.effect;
  getElement("confirmation-submit").textContent = deletion.buttonText;
  reasonInput.value = "";
  reasonInput.setCustomValidity("");
  showProgress(false, "");
  const sendDeletion = createSender(deletion);
  getElement("confirmation-form").onsubmit = (event) => {
    event.preventDefault();
    void submitDeletion(deletion, sendDeletion);
  };
  dialog.showModal();
}
