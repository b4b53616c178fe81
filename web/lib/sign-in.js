import { createElement } from "./dom.js";
import { formatError } from "./format.js";
import { API_PREFIX, getAddresses, getToken, RequestError, requestJSON, requestSession } from "./request.js";

const RETURN_URL_KEY = "fieldcam.return-url";
const RENEWAL_TIME_KEY = "fieldcam.renewal-time";
const SINGLE_SIGN_ON_HASH = "#single-sign-on";
/** This exceeds one minute, the interval to which browsers slow the timers of a hidden page. */
const RENEWAL_MARGIN_MS = 120_000;
const RENEWAL_RETRY_DELAY_MS = 15_000;

/**
 * @typedef {object} Session
 * @property {{name: string, role: "viewer" | "dispatcher" | "supervisor" | "administrator", groups: string[]}} user
 * @property {string[]} addresses
 * @property {boolean} [has_password]
 * @property {number} [renew_within_s]
 */

/**
 * Returns the session of the URL's sign-in code, of the stored token, or of the sign-in form.
 * @returns {Promise<Session>}
 */
export async function obtainSession() {
  const { code, error: signOnError } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const isRedirected = location.hash === SINGLE_SIGN_ON_HASH;
  if (code || signOnError || isRedirected) history.replaceState(null, "", location.pathname + location.search);
  if (isRedirected) return new Promise(startSingleSignOn);
  try {
    if (code) {
      const session = await createSession({ code });
      await restoreReturnUrl();
      return session;
    }
    return getToken() ? await requestJSON("GET", "/session") : showSignInForm(signOnError ?? "");
  } catch (error) {
    return showSignInForm(formatError(error));
  }
}

/**
 * Shows a card in the middle of an otherwise empty page.
 * @param {string} title
 * @param {...Node} children
 */
export function showCard(title, ...children) {
  const card = createElement("section", { className: "card" }, createBrand(), createElement("h1", {}, title), ...children);
  document.body.append(card);
  return card;
}

export function createBrand() {
  return createElement("span", { className: "brand" }, createElement("img", { src: "/favicon.svg", alt: "" }), "fieldcam");
}

/**
 * @param {{code: string} | {username: string, password: string}} credentials
 * @returns {Promise<Session>}
 */
function createSession(credentials) {
  return requestSession("POST", "/session", credentials);
}

/** The sign-in ends on the origin where it starts, and only that origin can read the stored return URL. */
function startSingleSignOn() {
  const [address] = getAddresses();
  if (address !== location.origin) return location.assign(address + location.pathname + location.search + SINGLE_SIGN_ON_HASH);
  sessionStorage.setItem(RETURN_URL_KEY, location.href);
  location.assign(`${API_PREFIX}/oidc/start`);
}

/**
 * Before a session without a refresh token ends, passes through the provider and returns to this view. While the
 * provider is unreachable, a node extends the session instead.
 * @param {Session} session
 */
export function scheduleRenewal({ renew_within_s: seconds, has_password: hasPassword }) {
  if (seconds) setTimeout(renewSession, 1000 * seconds - RENEWAL_MARGIN_MS);
  else if (!hasPassword) setTimeout(checkSession, RENEWAL_MARGIN_MS);
}

/** A session also needs a renewal if the cluster loses its refresh token. */
function checkSession() {
  requestJSON("GET", "/session").then(scheduleRenewal, () => setTimeout(checkSession, RENEWAL_RETRY_DELAY_MS));
}

async function renewSession() {
  const retryTimer = setTimeout(renewSession, RENEWAL_RETRY_DELAY_MS);
  // All windows share one sign-on cookie, and take the session of the window that renews it.
  if (Math.abs(Date.now() - Number(localStorage.getItem(RENEWAL_TIME_KEY))) < RENEWAL_RETRY_DELAY_MS) return;
  localStorage.setItem(RENEWAL_TIME_KEY, String(Date.now()));
  try {
    scheduleRenewal(await requestSession("POST", "/session/extension", {}));
    clearTimeout(retryTimer);
  } catch (error) {
    if (!(error instanceof RequestError)) return;
    if (error.status === 409) startSingleSignOn();
    if (error.status === 400) { // The user's sign-in in another browser has supplied a refresh token.
      clearTimeout(retryTimer);
      checkSession();
    }
  }
}

/** Never resolves if it loads another document. */
async function restoreReturnUrl() {
  const returnUrl = sessionStorage.getItem(RETURN_URL_KEY);
  sessionStorage.removeItem(RETURN_URL_KEY);
  if (!returnUrl || returnUrl === location.href) return;
  const isSameDocument = returnUrl.startsWith(`${location.href}#`);
  location.replace(returnUrl);
  if (!isSameDocument) await new Promise(() => {});
}

/**
 * @param {string} initialError
 * @returns {Promise<Session>}
 */
function showSignInForm(initialError) {
  const username = createElement("input", { name: "username", autocomplete: "username", autocapitalize: "none", required: true });
  const password = createElement("input", { name: "password", type: "password", autocomplete: "current-password", required: true });
  const errorText = createElement("p", { className: "error", role: "alert" }, initialError);
  const submitButton = createElement("button", { className: "primary" }, "Sign in");
  const form = createElement("form", { className: "stack" },
    createElement("label", {}, "Username", username), createElement("label", {}, "Password", password), errorText, submitButton);
  const card = showCard("Sign in", form);
  username.focus();

  /** @param {unknown} error */
  const showError = (error) => {
    errorText.textContent = formatError(error);
    submitButton.disabled = false;
  };
  requestJSON("GET", "/sign-in-methods").then(({ oidc }) => {
    if (oidc) form.append(createElement("button", { type: "button", onclick: startSingleSignOn }, "Use single sign-on"));
  }, showError);

  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      submitButton.disabled = true;
      createSession({ username: username.value.trim(), password: password.value }).then((session) => {
        card.remove();
        resolve(session);
      }, showError);
    };
  });
}
