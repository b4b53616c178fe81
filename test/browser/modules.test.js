// Tests of the console's modules that need no browser.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { getDistance, sortByDistance } from "../../web/console/camera-search.js";
import { raceAddresses } from "../../web/lib/async.js";
import { parseAudioPacket } from "../../web/player/audio-packet.js";
import { listPrimerFrames, parseCoding } from "../../web/player/h264.js";
import { convertToAnnexB } from "../../web/player/nal.js";
import { parseFrame, RecordParser } from "../../web/stream/records.js";

test("distances are great-circle distances", () => {
  const origin = { latitude: 60, longitude: 179.9 };
  assert.equal(Math.round(getDistance(origin, { latitude: 61, longitude: 179.9 }) / 1000), 111);
  const cameras = [{ id: 1, position: { latitude: 60.15, longitude: 179.9 } }, { id: 2 }, { id: 3, position: { latitude: 60, longitude: -179.9 } }];
  assert.deepEqual(sortByDistance(cameras, origin).map(({ id }) => id), [3, 1]);
});

test("a race passes over failed and silent addresses and aborts the other attempts", async () => {
  const signals = {};
  const attempt = (address, signal) => new Promise((resolve, reject) => {
    signals[address] = signal;
    signal.onabort = () => reject(new Error("aborted"));
    if (address === "failed") reject(new Error("refused"));
    if (address === "waiting") reject(Object.assign(new Error("waiting for node3"), { status: 503 }));
    if (address === "working") resolve("response");
  });
  const winner = await raceAddresses(["failed", "silent", "working", "unused"], attempt, { delayMs: 1, timeoutMs: 60_000 });
  assert.deepEqual(winner, { address: "working", result: "response" });
  assert.deepEqual([signals.silent.aborted, signals.working.aborted, signals.unused], [true, false, undefined]);
  await assert.rejects(raceAddresses(["failed", "silent"], attempt, { delayMs: 1, timeoutMs: 5 }), /aborted/);
  await assert.rejects(raceAddresses(["waiting", "failed"], attempt, { delayMs: 1, timeoutMs: 60_000 }), /waiting for node3/);
});

test("a race uses the best fallback only if no address gives a result without a penalty", async () => {
  const attempt = (address, signal) => new Promise((resolve, reject) => {
    signal.onabort = () => reject(new Error("aborted"));
    if (address === "failed") reject(new Error("refused"));
    else if (address !== "silent") resolve({ penalty: Number(address), signal });
  });
  for (const [addresses, expected] of Object.entries({ "2 silent 0": "0", "2 1 3 failed": "1", "1 silent": "1", "silent failed 2": "2" })) {
    const { address, result } = await raceAddresses(addresses.split(" "), attempt, { delayMs: 1, timeoutMs: 60_000, getPenalty: ({ penalty }) => penalty });
    assert.deepEqual([address, result.signal.aborted], [expected, false], addresses);
  }
});

test("records are reassembled from chunks of any size", () => {
  const stream = Uint8Array.of(1, 0, 0, 0, 3, 7, 8, 9, 4, 0, 0, 0, 0, 2, 0, 0, 0, 1, 5, 3, 0, 0, 0, 0);
  for (let chunkSize = 1; chunkSize <= stream.length; chunkSize++) {
    const parser = new RecordParser();
    const records = [];
    for (let offset = 0; offset < stream.length; offset += chunkSize) records.push(...parser.parseChunk(stream.subarray(offset, offset + chunkSize)));
    assert.deepEqual(records.map(({ type, body }) => [type, ...new Uint8Array(body)]), [[1, 7, 8, 9], [4], [2, 5], [3]]);
  }
});

test("an access unit gets start codes and yields its codec string", () => {
  const payload = Uint8Array.of(0, 0, 0, 4, 0x67, 0x64, 0, 0x1f, 0, 0, 0, 2, 0x65, 0x88);
  assert.equal(parseCoding(payload).codec, "avc1.64001f");
  assert.deepEqual([...convertToAnnexB(payload)], [0, 0, 0, 1, 0x67, 0x64, 0, 0x1f, 0, 0, 0, 1, 0x65, 0x88]);
});

test("the parsers accept random input or throw a RangeError", () => {
  const parsers = [
    convertToAnnexB,
    parseCoding,
    (bytes) => listPrimerFrames(Uint8Array.from([7, 8, 1].flatMap((type) => [0, 0, 0, bytes.length + 1, type, ...bytes.map((byte) => ~byte)]))),
    parseAudioPacket,
    (bytes) => parseFrame(bytes.buffer, 0),
    (bytes) => [...new RecordParser().parseChunk(bytes)],
  ];
  for (let seed = 0; seed < 3000; seed++) {
    // Most bytes are zero, so that many lengths are valid.
    const bytes = Uint8Array.from(createHash("sha512").update(String(seed)).digest().subarray(seed % 64), (byte) => (byte < 64 ? byte % 8 : 0));
    try {
      parsers[seed % parsers.length](bytes);
    } catch (error) {
      assert.ok(error instanceof RangeError, `seed ${seed}: ${error}`);
    }
  }
});
