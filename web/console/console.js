import { createElement } from "../lib/dom.js";
import { includesRole } from "../lib/roles.js";
import { MapPanel } from "../map/map-panel.js";
import { LiveViewer } from "../stream/live-viewer.js";
import { TalkKey } from "../talk/talk-key.js";
import { CameraDirectory } from "./camera-directory.js";
import { CameraPanel } from "./camera-panel.js";
import { createCommands } from "./commands.js";
import { createCommandButton, createControls } from "./controls.js";
import { bindKeys } from "./keyboard.js";
import { Playback } from "./playback.js";
import { reportReplayViews } from "./replay-views.js";
import { Timeline } from "./timeline.js";
import { bindUrl } from "./view-url.js";
import { WallLayout } from "./wall-layout.js";
import { Wall } from "./wall.js";

/**
 * @typedef {object} Model The state that the console's parts share.
 * @property {CameraDirectory} directory
 * @property {WallLayout} layout
 * @property {Playback} playback
 * @property {LiveViewer} viewer
 */

/**
 * Assembles the dispatcher's console.
 * @param {HTMLElement} container
 * @param {import("../lib/sign-in.js").Session} session
 */
export function startConsole(container, session) {
  const layout = new WallLayout();
  const model = { directory: new CameraDirectory(layout), layout, playback: new Playback(), viewer: new LiveViewer() };
  const cameraPanel = new CameraPanel(model);
  const timeline = new Timeline(model);
  const map = new MapPanel(model);
  const talkKey = new TalkKey(model, session.user.role);
  /** @type {Wall} */
  const wall = new Wall(model, () => commands);
  const commands = createCommands(model, { cameraPanel, wall, map, timeline, talkKey, isSupervisor: includesRole(session.user.role, "supervisor") });
  cameraPanel.addButton(createCommandButton("phone", commands.createCallerLink, "Ask a caller for video"));
  const footer = createElement("section", { className: "playback", "aria-label": "Playback" }, createControls(model, commands, talkKey.button), timeline.element);
  container.append(cameraPanel.element, createElement("div", { className: "stage" }, wall.element, map.element), footer);
  bindKeys(commands, model.layout);
  reportReplayViews(model);
  bindUrl(model);
  if (model.layout.cameraIds.length === 0) cameraPanel.focusSearch();
}
