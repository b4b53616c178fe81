import { projectPosition, unprojectPoint } from "./viewport.js";

/** The least distance between lines, in font sizes. */
const MIN_SPACING = 8;

/**
 * Draws lines of latitude and longitude with their degrees.
 * @param {CanvasRenderingContext2D} context
 * @param {import("./viewport.js").Viewport} viewport
 * @param {import("./map-canvas.js").Theme} theme
 */
export function drawGrid(context, viewport, { fontSize, getColor }) {
  const minStep = 360 * MIN_SPACING * fontSize / viewport.scale;
  const exponent = Math.floor(Math.log10(minStep));
  const step = 10 ** exponent * ([1, 2, 5].find((factor) => factor * 10 ** exponent >= minStep) ?? 10);
  /** @param {number} degrees */
  const formatDegrees = (degrees) => `${degrees.toFixed(Math.max(0, -exponent))}°`;
  const [northwest, southeast] = viewport.getCorners().map(unprojectPoint);
  context.beginPath();
  context.fillStyle = getColor("text-muted");
  for (let longitude = Math.ceil(northwest.longitude / step) * step; longitude <= southeast.longitude; longitude += step) {
    const { x } = viewport.toScreen(projectPosition({ latitude: 0, longitude }));
    context.rect(Math.round(x), 0, 1, viewport.height);
    context.fillText(formatDegrees(longitude), x + 4, viewport.height - fontSize);
  }
  for (let latitude = Math.ceil(southeast.latitude / step) * step; latitude <= northwest.latitude; latitude += step) {
    const { y } = viewport.toScreen(projectPosition({ latitude, longitude: 0 }));
    context.rect(0, Math.round(y), viewport.width, 1);
    if (y < viewport.height - 2 * fontSize) context.fillText(formatDegrees(latitude), 4, y - fontSize * 0.7);
  }
  context.fillStyle = getColor("border");
  context.fill();
}
