import { createElement } from "../lib/dom.js";
import { startShell } from "../lib/shell.js";
import { showCard } from "../lib/sign-in.js";
import { isBrowserSupported } from "../player/support.js";

// An insecure origin hides WebCodecs in every browser; startShell explains that case.
if (isSecureContext && !await isBrowserSupported()) {
  showCard("This browser cannot show the video", createElement("p", {},
    "The console needs WebCodecs with an H.264 decoder. Open this address in a current version of Chrome or Edge."));
} else {
  const consoleImport = import("./console.js");
  // A sign-in that leaves the page aborts the import, so its failure is an error only once startShell has resolved.
  consoleImport.catch(() => {});
  const session = await startShell();
  const { startConsole } = await consoleImport;
  startConsole(/** @type {HTMLElement} */ (document.querySelector("main")), session);
}
