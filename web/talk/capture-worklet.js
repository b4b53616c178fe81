// Runs on the audio thread, and posts each block of the microphone with its time on the context's clock.

const { AudioWorkletProcessor, registerProcessor } = /** @type {any} */ (globalThis);

registerProcessor("capture", class extends AudioWorkletProcessor {
  /** @param {Float32Array[][]} inputs */
  process([[samples]]) {
    if (samples) this.port.postMessage({ samples, timeMs: 1000 * Reflect.get(globalThis, "currentTime") });
    return true;
  }
});
