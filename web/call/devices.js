// The phone's camera, microphone and position.

const VIDEO_CONSTRAINTS = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30, max: 30 } };
/** Nothing plays on the phone, and these filters would remove the sounds of the scene. */
const AUDIO_CONSTRAINTS = { echoCancellation: false, noiseSuppression: false };
/** A browser reports no new fix while the phone is still, so the page asks for one. */
const POSITION_INTERVAL_MS = 2000;
const MAX_FIX_AGE_MS = 5000;
const FIX_TIMEOUT_MS = 20_000;
/** A fix from cell towers or an IP address would put a marker in the wrong street. */
const MAX_FIX_ERROR_METERS = 200;

export class Devices {
  /** @type {MediaStreamTrack | undefined} */
  video;
  /** @type {MediaStreamTrack | undefined} It is missing if the microphone is refused, or a voice call holds it. */
  audio;
  #facingMode = "environment";
  #isClosed = false;

  async open() {
    const video = { ...VIDEO_CONSTRAINTS, facingMode: this.#facingMode };
    this.#takeTracks(await navigator.mediaDevices.getUserMedia({ video, audio: AUDIO_CONSTRAINTS })
      .catch(() => navigator.mediaDevices.getUserMedia({ video })));
  }

  /** Opens the camera again, since another app may have taken it. A phone cannot open two at once. */
  async reopenCamera(switchesSide = false) {
    if (switchesSide) this.#facingMode = this.#facingMode === "user" ? "environment" : "user";
    this.video?.stop();
    this.#takeTracks(await navigator.mediaDevices.getUserMedia({ video: { ...VIDEO_CONSTRAINTS, facingMode: this.#facingMode } }));
  }

  close() {
    this.#isClosed = true;
    this.video?.stop();
    this.audio?.stop();
  }

  /** @param {MediaStream} stream */
  #takeTracks(stream) {
    this.video?.stop();
    this.video = stream.getVideoTracks()[0];
    this.audio = stream.getAudioTracks()[0] ?? this.audio;
    if (this.#isClosed) this.close();
  }
}

/**
 * Reports the phone's position every few seconds, as the gateway's data channel takes it.
 * @param {(position: Record<string, number>) => void} onPosition
 * @param {() => void} onRefusal
 * @returns {() => void} Stops the reports.
 */
export function watchPosition(onPosition, onRefusal) {
  let isStopped = false;
  const scheduleRequest = () => setTimeout(requestFix, POSITION_INTERVAL_MS);
  const requestFix = () => isStopped || navigator.geolocation.getCurrentPosition(({ coords }) => {
    if (!isStopped && coords.accuracy <= MAX_FIX_ERROR_METERS) {
      onPosition({ latitude: coords.latitude, longitude: coords.longitude, speed_mps: coords.speed || 0, heading_degrees: coords.heading || 0 });
    }
    scheduleRequest();
  }, (error) => (error.code === error.PERMISSION_DENIED ? isStopped || onRefusal() : scheduleRequest()),
  { enableHighAccuracy: true, maximumAge: MAX_FIX_AGE_MS, timeout: FIX_TIMEOUT_MS });
  requestFix();
  return () => (isStopped = true);
}
