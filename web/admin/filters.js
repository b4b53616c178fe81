/**
 * Sets each control from the query in the URL's fragment, and returns a function that saves them there.
 * @param {Record<string, HTMLInputElement | HTMLSelectElement>} controls By parameter name.
 */
export function restoreFilters(controls) {
  const [pageHash, savedQuery] = location.hash.split("?");
  const saved = new URLSearchParams(savedQuery);
  for (const [name, control] of Object.entries(controls)) control.value = saved.get(name) ?? control.value;
  return () => {
    const query = new URLSearchParams(Object.entries(controls).map(([name, { value }]) => [name, value]).filter(([, value]) => value));
    history.replaceState(null, "", `${pageHash || "#"}?${query}`);
  };
}
