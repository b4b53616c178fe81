const TONE_DURATION_S = 0.15;
const TONES_HZ = [880, 660, 880];
const VOLUME = 0.3;

/**
 * Returns a function that plays the alert sound. A browser may block sound until the user's first click or key.
 * @param {HTMLElement} blockedNotice Shown while it does.
 */
export function createSound(blockedNotice) {
  /** @type {AudioContext | undefined} */
  let context;
  for (const type of ["click", "keydown"]) addEventListener(type, () => context?.resume(), { capture: true });
  return () => {
    const audio = context ??= new AudioContext();
    audio.onstatechange = () => blockedNotice.toggleAttribute("hidden", audio.state === "running");
    // A suspended context keeps one sound for when it starts.
    if (audio.state !== "running" && !blockedNotice.hidden) return;
    blockedNotice.hidden = audio.state === "running";
    const oscillator = new OscillatorNode(audio, { type: "triangle" });
    TONES_HZ.forEach((frequency, index) => oscillator.frequency.setValueAtTime(frequency, audio.currentTime + index * TONE_DURATION_S));
    oscillator.connect(new GainNode(audio, { gain: VOLUME })).connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + TONES_HZ.length * TONE_DURATION_S);
  };
}
