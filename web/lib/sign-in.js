import { createElement } from "./dom.js";
import { formatError } from "./format.js";
import { API_PREFIX, getAddresses, getToken, requestJSON, requestSession } from "./request.js";

const RETURN_URL_KEY = "fieldcam.return-url";

/**
 * @typedef {object} Session
 * @property {{name: string, role: "viewer" | "supervisor" | "administrator", groups: string[]}} user
 * @property {string[]} addresses
 */

/**
 * Returns the session of the URL's sign-in code, of the stored token, or of the sign-in form.
 * @returns {Promise<Session>}
 */
export async function obtainSession() {
  const { code, error: signOnError } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (code || signOnError) history.replaceState(null, "", location.pathname + location.search);
  try {
    if (code) {
      await requestJSON("GET", "/sign-in-methods"); // This finds a node that answers.
      const session = await createSession({ code });
      restoreReturnUrl();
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

function startSingleSignOn() {
  sessionStorage.setItem(RETURN_URL_KEY, location.href);
  location.assign(`${getAddresses()[0]}${API_PREFIX}/oidc/start`);
}

function restoreReturnUrl() {
  const returnUrl = sessionStorage.getItem(RETURN_URL_KEY);
  sessionStorage.removeItem(RETURN_URL_KEY);
  if (returnUrl && returnUrl !== location.href) location.replace(returnUrl);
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
