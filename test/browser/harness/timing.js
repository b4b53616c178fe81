export function printResult(name, samplesMs, details) {
  const sorted = samplesMs.toSorted((first, second) => first - second);
  const getPercentile = (share) => Math.round(sorted[Math.ceil(share * sorted.length) - 1]);
  console.log(JSON.stringify({ name, count: sorted.length, p50_ms: getPercentile(0.5), p99_ms: getPercentile(0.99), max_ms: getPercentile(1), ...details }));
}

/** Makes each later document of page record its latest input, its first picture and its long tasks. */
export function installProbes(page) {
  return page.addInitScript(() => {
    window.probes = { inputAt: 0, longTasksMs: [] };
    for (const type of ["click", "keydown", "input"]) addEventListener(type, ({ timeStamp }) => (window.probes.inputAt = timeStamp), { capture: true });
    addEventListener("picture", ({ target }) => target.classList.add("drawn"));
    new PerformanceObserver((list) => window.probes.longTasksMs.push(...list.getEntries().map(({ duration }) => duration))).observe({ type: "longtask" });
  });
}

/**
 * Runs action, and returns the time from its last input, or from the start of its navigation, to the
 * display refresh that shows an element that matches selector and contains text.
 */
export async function timeAction(page, action, selector, text = "") {
  await action();
  return page.evaluate(([query, expectedText]) => new Promise((resolve, reject) => {
    const checkPage = () => {
      if ([...document.querySelectorAll(query)].some((element) => element.textContent.includes(expectedText))) setTimeout(() => resolve(performance.now() - window.probes.inputAt));
      else requestAnimationFrame(checkPage);
    };
    requestAnimationFrame(checkPage);
    setTimeout(() => reject(new Error(`no element matches "${query}" with the text "${expectedText}" on this page:\n${document.body.innerText}`)), 30_000);
  }), [selector, text]);
}
