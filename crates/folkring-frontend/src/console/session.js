// The token, and requests that carry it. Every failure becomes an error whose message is written for the user.

const TOKEN_KEY = "folkring-token";
const NOTICE_KEY = "folkring-notice";
const REQUEST_TIMEOUT_MS = 20_000;
const TOKEN_ERRORS = [
  [/expired/, "This token has expired. Sign in with a new one."],
  [/revoked/, "This token was revoked. Sign in with a new one."],
  [/not signed/, "This token belongs to another cluster, or its key was rotated. Sign in with a new one."],
];
const MALFORMED_TOKEN_MESSAGE = "This is not a Folkring token. Paste the whole output of “folkring token create”.";

function describeFailure(reason, message) {
  if (reason === "UNAUTHENTICATED") {
    return TOKEN_ERRORS.find(([pattern]) => pattern.test(message))?.[1] ?? MALFORMED_TOKEN_MESSAGE;
  }
  const prefixes = { PERMISSION_DENIED: "Not allowed", UNAVAILABLE: "The cluster cannot answer now" };
  return `${prefixes[reason] ?? "The request failed"}: ${message}.`;
}

export const getSavedToken = () => sessionStorage.getItem(TOKEN_KEY);

// Returns the parsed body if it is JSON, and otherwise its text.
async function sendRequest(path, token) {
  let response, body;
  try {
    const headers = { Authorization: `Bearer ${token}` };
    response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    body = await (response.headers.get("Content-Type")?.includes("/json") ? response.json() : response.text());
  } catch {
    throw new Error(`The gateway at ${location.host} does not answer.`);
  }
  if (response.ok) return body;
  const { reason, message = `HTTP status ${response.status}` } = body;
  throw Object.assign(new Error(describeFailure(reason, message)), { reason });
}

// Saves the token if the gateway accepts it, and returns its identity.
export async function startSession(token) {
  if (!/^[\w.-]+$/.test(token)) throw new Error(MALFORMED_TOKEN_MESSAGE);
  const identity = await sendRequest("/v1/identity", token);
  sessionStorage.setItem(TOKEN_KEY, token);
  return identity;
}

// Reloading discards everything that the token could read. The sign-in form then shows `notice`.
export function endSession(notice) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(NOTICE_KEY, notice);
  location.reload();
}

// A page in the back/forward cache has missed any sign-out since it was left.
addEventListener("pageshow", (event) => {
  if (!event.persisted) return;
  document.body.replaceChildren();
  location.reload();
});

export function takeNotice() {
  const notice = sessionStorage.getItem(NOTICE_KEY) ?? "";
  sessionStorage.removeItem(NOTICE_KEY);
  return notice;
}

export function fetchRoute(path) {
  return sendRequest(path, getSavedToken()).catch((error) => {
    if (error.reason === "UNAUTHENTICATED" && getSavedToken()) endSession(error.message);
    throw error;
  });
}
