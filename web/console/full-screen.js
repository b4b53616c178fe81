// The whole page goes to full screen, and the style sheet hides what the view leaves out. Banners,
// dialogs and the camera search therefore keep working.

const { dataset } = document.body;
document.addEventListener("fullscreenchange", () => document.fullscreenElement || delete dataset.fullScreen);

/** @param {"wall" | "feed"} view "feed" shows whichever feed is selected. */
export async function toggleFullScreen(view) {
  if (dataset.fullScreen === view) return document.exitFullscreen();
  await document.documentElement.requestFullscreen();
  dataset.fullScreen = view;
}
