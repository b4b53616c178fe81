/** Main profile at level 3.1, which every H.265 decoder supports. */
const H265_PROBE = "hev1.1.6.L93.B0";

const h265Support = await globalThis.VideoDecoder?.isConfigSupported({ codec: H265_PROBE }).catch(() => undefined);

/** The video codecs that this browser decodes, by their names in the API. */
export const DECODABLE_CODECS = h265Support?.supported ? ["h264", "h265"] : ["h264"];
