// Stands in for a node's camera view and camera search, for states and positions that the test cluster's cameras do not have.
import { getDistance } from "../../../web/console/camera-search.js";

const UPDATE_INTERVAL_MS = 250;
const MAX_UNIT_COUNT = 2000;

const getFixTime = (camera) => new Date(camera.position_time ?? 0).getTime();

function isInArea({ position }, area) {
  return position && area && area.south <= position.latitude && position.latitude <= area.north && area.west <= position.longitude && position.longitude <= area.east;
}

function sortByDistance(cameras, origin) {
  return cameras.filter(({ position }) => position).sort((first, second) => getDistance(origin, first.position) - getDistance(origin, second.position));
}

/** Returns an update that replaces everything. */
function buildUpdate(cameras, { cameras: followedIds, list, area }) {
  let matches = cameras.filter(({ state }) => !list.state || state === list.state);
  if (list.near) matches = sortByDistance(matches, cameras.find(({ id }) => id === list.near).position);
  const ids = matches.slice(list.offset, list.offset + list.limit).map(({ id }) => id);
  const units = cameras.filter((camera) => isInArea(camera, area));
  const hasCells = units.length > MAX_UNIT_COUNT;
  return {
    complete: true,
    cells: hasCells ? units.map(({ position }) => [position.latitude, position.longitude, 1, 1]) : [],
    removed_units: cameras.map(({ id }) => id),
    page: { search: list, ids, match_count: matches.length, total_count: cameras.length },
    cameras: cameras.filter(({ id }) => ids.includes(id) || followedIds.includes(id)),
    units: (hasCells ? [] : units).map((camera) => {
      const { latitude, longitude, speed_mps: speed = 0, heading_degrees: heading = 0 } = camera.position;
      return [camera.id, latitude, longitude, speed, heading, getFixTime(camera), camera.state, camera.name];
    }),
  };
}

function searchCameras(cameras, query) {
  const [latitude, longitude] = query.get("near")?.split(",").map(Number) ?? [];
  const matches = cameras.filter((camera) => (query.get("state")?.split(",").includes(camera.state) ?? true)
    && !(getFixTime(camera) < Date.parse(query.get("position_since"))) && !(getFixTime(camera) >= Date.parse(query.get("no_position_since"))));
  return (query.has("near") ? sortByDistance(matches, { latitude, longitude }) : matches).slice(0, Number(query.get("limit") ?? Infinity));
}

function findExtent(cameras) {
  const [latitudes, longitudes] = ["latitude", "longitude"].map((axis) => cameras.flatMap(({ position }) => position?.[axis] ?? []));
  return latitudes.length === 0 ? undefined : { west: Math.min(...longitudes), south: Math.min(...latitudes), east: Math.max(...longitudes), north: Math.max(...latitudes) };
}

/** Runs in the page. Playwright's own routing of WebSockets would also take the video, and throws if the page has just closed one. */
function replaceViewSocket(intervalMs) {
  class ViewSocket {
    readyState = WebSocket.OPEN;
    #view;
    #timer = setInterval(() => this.#deliverUpdate(), intervalMs);

    constructor() {
      setTimeout(() => this.onopen());
    }

    send(text) {
      this.#view = JSON.parse(text);
      this.#deliverUpdate();
    }

    close() {
      this.readyState = WebSocket.CLOSED;
      clearInterval(this.#timer);
    }

    async #deliverUpdate() {
      const data = await window.buildViewUpdate(this.#view);
      if (this.readyState === WebSocket.OPEN) this.onmessage?.({ data });
    }
  }
  window.WebSocket = new Proxy(WebSocket, {
    construct: (RealSocket, [url, protocols]) => (url.endsWith("/camera-view") ? new ViewSocket() : new RealSocket(url, protocols)),
  });
}

/** Replaces the fleet by the result of listFields: live cameras of one group with IDs from 1, unless a field says otherwise. */
export async function mockFleet(page, listFields) {
  const listCameras = () => listFields().map((fields, index) => ({ id: index + 1, group: "patrol", state: "live", ...fields }));
  await page.route((url) => url.pathname === "/api/v1/cameras",
    (route) => route.fulfill({ json: { cameras: searchCameras(listCameras(), new URL(route.request().url()).searchParams) } }));
  await page.route("**/api/v1/positions/extent", (route) => route.fulfill({ json: { area: findExtent(listCameras()) } }));
  await page.exposeFunction("buildViewUpdate", (view) => JSON.stringify(view?.list ? buildUpdate(listCameras(), view) : {}));
  await page.addInitScript(replaceViewSocket, UPDATE_INTERVAL_MS);
}
