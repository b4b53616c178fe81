// Everything that a button or a key can do, each defined once.
import { openBookmarkForm } from "../lib/bookmark.js";
import { getClusterTime } from "../lib/clock.js";
import { showToast } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { openShareForm, openShareLinkList } from "../lib/share-links.js";
import { TALK_KEY } from "../talk/talk-key.js";
import { createCallerLink } from "./caller-link.js";
import { describeFixAge, findNearest } from "./camera-state.js";
import { focusTimeInput } from "./controls.js";
import { openExportDialog } from "./export-dialog.js";
import { toggleFullScreen } from "./full-screen.js";
import { FrameStepper } from "./frame-stepper.js";
import { openKeyboardHelp } from "./keyboard.js";
import { findNearestRecorded } from "./nearest-recorded.js";
import { SPEEDS } from "./playback.js";
import { MAX_REPLAY_LAG_MS } from "./replay-feed.js";
import { openLayoutDialog } from "./saved-layouts.js";
import { createViewLink } from "./view-url.js";

/** @import { Model } from "./console.js" */
/**
 * @typedef {{label: string, key: string, run: () => void, ignoresRepeats?: boolean}} Command key is a KeyboardEvent.key in lower case.
 * @typedef {ReturnType<typeof createCommands>} Commands
 * @typedef {object} Views
 * @property {import("./camera-panel.js").CameraPanel} cameraPanel
 * @property {import("./wall.js").Wall} wall
 * @property {import("./timeline.js").Timeline} timeline
 * @property {import("../map/map-panel.js").MapPanel} map
 * @property {import("../talk/talk-key.js").TalkKey} talkKey
 * @property {boolean} isSupervisor
 */

const NEAREST_CAMERA_COUNT = 3;
const ZOOM_STEP_LEVELS = 0.5;
/** A pause stops at the selected feed's picture, unless that is more than this behind the wall. */
const MAX_PAUSE_OFFSET_MS = 5000;
/** With no selection on the timeline, an export extends this far to both sides of the wall's time. */
const EXPORT_MARGIN_MS = 60_000;

/**
 * @param {Model} model
 * @param {Views} views
 */
export function createCommands(model, views) {
  const commands = { ...createWallCommands(model, views), ...createPlaybackCommands(model, views),
    talk: defineCommand("Hold to talk to the unit", TALK_KEY, () => views.talkKey.press()) };
  return { ...commands, showHelp: defineCommand("Keyboard shortcuts", "?", () => openKeyboardHelp(Object.values(commands))) };
}

/**
 * @param {string} label
 * @param {string} key
 * @param {() => unknown} action A failure is shown to the user.
 * @returns {Command}
 */
function defineCommand(label, key, action) {
  const run = async () => {
    try {
      await action();
    } catch (error) {
      showToast(formatError(error));
    }
  };
  return { label, key, run };
}

/**
 * @param {Model} model
 * @param {Views["cameraPanel"]} cameraPanel
 */
async function addNearestNow({ directory, layout, playback }, cameraPanel) {
  const { seekCount } = playback;
  const origin = directory.getCamera(layout.selectedId);
  if (!origin?.position) throw new Error("Select a camera that has reported its position.");
  const { selected: nearest } = await findNearest(origin.position, NEAREST_CAMERA_COUNT, origin.id);
  if (seekCount !== playback.seekCount) return;
  const ages = [origin, ...nearest].filter(describeFixAge).map((camera) => `${camera.name}: position ${describeFixAge(camera)}.`);
  if (nearest.length === 0) showToast("No other connected camera has reported its position.");
  else if (ages.length > 0) showToast(ages.join(" "));
  directory.addCameras(nearest);
  layout.addCameras([origin, ...nearest].map((camera) => camera.id));
  cameraPanel.showNearest(origin.id);
}

/** @param {Model} model */
async function addNearestThen({ directory, layout, playback }) {
  const { seekCount } = playback;
  const origin = directory.getCamera(layout.selectedId);
  if (!origin) throw new Error("Select a camera that has reported its position.");
  const { nearest, summary } = await findNearestRecorded(origin, playback.getTime(), NEAREST_CAMERA_COUNT);
  if (seekCount !== playback.seekCount) return;
  showToast(summary);
  layout.addCameras([origin, ...nearest].map((camera) => camera.id));
}

/**
 * Returns the time of the picture that the user sees, which in a gap of a replay is none. It is rounded up, so that a replay
 * that is paused there shows that picture and not the one before.
 * @param {Model["playback"]} playback
 * @param {number | undefined} pictureTime
 */
function getMarkedTime(playback, pictureTime = NaN) {
  const isShown = playback.position === undefined ? pictureTime > 0 : Math.abs(playback.position - pictureTime) <= MAX_REPLAY_LAG_MS;
  return Math.ceil(isShown ? pictureTime : playback.getTime());
}

/**
 * @param {Model} model
 * @param {Views} views
 */
function createWallCommands(model, { cameraPanel, wall, map, timeline, isSupervisor }) {
  const { directory, layout } = model;
  return {
    focusSearch: defineCommand("Find a camera", "/", () => cameraPanel.focusSearch()),
    createCallerLink: defineCommand("Ask a caller for video", "v", () => createCallerLink(model)),
    selectPrevious: defineCommand("Select the previous feed", "[", () => layout.selectAdjacent(-1)),
    selectNext: defineCommand("Select the next feed", "]", () => layout.selectAdjacent(1)),
    addNearest: defineCommand("Add the nearest cameras", "n", () => (model.playback.position === undefined ? addNearestNow(model, cameraPanel) : addNearestThen(model))),
    toggleMap: defineCommand("Show or hide the map", "p", () => map.toggleVisibility()),
    toggleSound: defineCommand("Listen to the feed", "s", () => model.playback.toggleSound(layout.selectedId)),
    toggleLowestDelay: defineCommand("Lowest delay, less smooth", "d", () => model.playback.toggleLowestDelay(layout.selectedId)),
    toggleCharts: defineCommand("Modems and backlog", "m", () => wall.getSelectedTile()?.toggleCharts()),
    toggleEnlarged: defineCommand("Enlarge the feed", "z", () => layout.update({ enlargedId: layout.enlargedId === layout.selectedId ? 0 : layout.selectedId })),
    zoomIn: defineCommand("Zoom into the picture", "i", () => wall.getSelectedTile()?.zoom.zoomBy(ZOOM_STEP_LEVELS)),
    zoomOut: defineCommand("Zoom out of the picture", "o", () => wall.getSelectedTile()?.zoom.zoomBy(-ZOOM_STEP_LEVELS)),
    resetZoom: defineCommand("Show the whole picture", "0", () => wall.getSelectedTile()?.zoom.reset()),
    saveSnapshot: { ...defineCommand("Save a snapshot", "g", () => wall.getSelectedTile()?.saveSnapshot()), ignoresRepeats: true },
    openLayouts: defineCommand("Saved layouts", "y", () => openLayoutDialog(model)),
    toggleFeedFullscreen: defineCommand("Feed in full screen", "f", () => toggleFullScreen("feed")),
    toggleWallFullscreen: defineCommand("Wall in full screen", "w", () => toggleFullScreen("wall")),
    removeFeed: defineCommand("Remove the feed", "x", () => layout.removeCamera(layout.selectedId)),
    copyLink: defineCommand("Copy link to this view", "c", async () => {
      await navigator.clipboard.writeText(await createViewLink(model));
      showToast("Link copied. It opens this view for anyone who may see these cameras.");
    }),
    addBookmark: defineCommand("Bookmark this moment", "b", () => {
      const camera = directory.getCamera(layout.selectedId);
      if (!camera) throw new Error("Add the camera to bookmark to the wall first.");
      openBookmarkForm(camera, getMarkedTime(model.playback, wall.getSelectedTile()?.getPictureTime()), () => timeline.restartPolling());
    }),
    shareCameras: defineCommand("Share with someone who has no account", "h", () => {
      if (!isSupervisor) throw new Error("Sharing needs the supervisor role. Copy the link and send it to a supervisor.");
      if (layout.cameraIds.length === 0) throw new Error("Add the cameras to share to the wall first.");
      openShareForm(layout.cameraIds.map((id) => ({ id, name: directory.getName(id), isChosen: id === layout.selectedId })), timeline.takeSelection());
    }),
    listShareLinks: defineCommand("Share links of the feed", "u", () => {
      if (!isSupervisor) throw new Error("Only a supervisor can see and revoke the links by which this camera is shared.");
      if (layout.selectedId) openShareLinkList({ id: layout.selectedId, name: directory.getName(layout.selectedId) });
    }),
    clearSelection: defineCommand("Clear the export range", "escape", () => timeline.setSelection(undefined)),
    exportVideo: defineCommand("Export video", "e", () => {
      if (!isSupervisor) throw new Error("Exporting needs the supervisor role. Copy the link and send it to a supervisor.");
      if (layout.cameraIds.length === 0) throw new Error("Add the cameras to export to the wall first.");
      const time = model.playback.getTime();
      openExportDialog(layout.cameraIds.map((id) => ({ id, name: directory.getName(id) })),
        timeline.takeSelection() ?? { start: time - EXPORT_MARGIN_MS, end: Math.min(time + EXPORT_MARGIN_MS, getClusterTime()) });
    }),
  };
}

/**
 * @param {Model} model
 * @param {Views} views
 */
function createPlaybackCommands({ playback, layout }, { wall }) {
  /** @param {number} seconds */
  const seekBy = (seconds) => playback.seekTo(playback.getTime() + seconds * 1000);
  /** @param {1 | -1} direction */
  const changeSpeed = (direction) => playback.setSpeed(SPEEDS[SPEEDS.indexOf(playback.speed) + direction]);
  const getShownTime = () => {
    const pictureTime = wall.getSelectedTile()?.getPictureTime() ?? -Infinity;
    return playback.getTime() - pictureTime < MAX_PAUSE_OFFSET_MS ? pictureTime : playback.getTime();
  };
  const pause = () => playback.pauseAt(playback.position ?? getShownTime());
  const stepper = new FrameStepper(playback);
  /** @param {1 | -1} direction */
  const stepFrame = (direction) => {
    pause();
    return stepper.stepFrame(layout.selectedId, direction);
  };
  return {
    togglePause: defineCommand("Pause or play", " ", () => (playback.isPaused ? playback.resume() : pause())),
    rewind: defineCommand("Back 30 s", "j", () => seekBy(-30)),
    advance: defineCommand("Forward 30 s", "k", () => seekBy(30)),
    rewindShort: defineCommand("Back 5 s", "arrowleft", () => seekBy(-5)),
    advanceShort: defineCommand("Forward 5 s", "arrowright", () => seekBy(5)),
    stepBack: defineCommand("Previous frame", ",", () => stepFrame(-1)),
    stepForward: defineCommand("Next frame", ".", () => stepFrame(1)),
    decreaseSpeed: defineCommand("Slower", "-", () => changeSpeed(-1)),
    increaseSpeed: defineCommand("Faster", "+", () => changeSpeed(1)),
    focusTime: defineCommand("Go to a time", "t", focusTimeInput),
    returnToLive: defineCommand("Back to live", "l", () => playback.returnToLive()),
  };
}
