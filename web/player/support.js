const HIGH_PROFILE_CODEC = "avc1.64001f";

/** Reports whether this browser can run a Player. An insecure origin hides WebCodecs in every browser. */
export async function isBrowserSupported() {
  const hasInterfaces = "VideoDecoder" in window && "OffscreenCanvas" in window && "any" in AbortSignal;
  return hasInterfaces && (await VideoDecoder.isConfigSupported({ codec: HIGH_PROFILE_CODEC })).supported;
}
