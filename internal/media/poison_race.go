//go:build race

package media

// poisonsReleasedBytes makes a Buffer count the references to memory of every size, and overwrite it at the last
// release. A holder that did not call RetainPayload then gets a race report or a wrong payload without any reuse.
const poisonsReleasedBytes = true
