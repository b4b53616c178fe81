/**
 * Sets each control from the query in the URL's fragment, and returns a function that saves them there.
 * @param {Record<string, HTMLInputElement | HTMLSelectElement>} controls By parameter name.
 */
export function restoreFilters(controls) {
  const [pageHash, savedQuery] = location.hash.split("?");
  const saved = new URLSearchParams(savedQuery);
  for (const [name, control] of Object.entries(controls)) {
    const value = saved.get(name) ?? control.value;
    control.value = value;
    // A drop-down whose options arrive later keeps the value until then.
    if (control.value !== value && control instanceof HTMLSelectElement) control.add(new Option(value, value, false, true));
  }
  return () => {
    const query = new URLSearchParams(Object.entries(controls).map(([name, { value }]) => [name, value]).filter(([, value]) => value));
    history.replaceState(null, "", `${pageHash || "#"}?${query}`);
  };
}
