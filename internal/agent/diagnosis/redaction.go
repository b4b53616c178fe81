package diagnosis

import "regexp"

// The agent logs no secret. These patterns cover the text of a library or of a crash that does.
var (
	streamKeyPattern = regexp.MustCompile(`fieldcam[a-z]*[0-9]+_[A-Za-z0-9_-]+`)
	// urlPattern has the scheme and the host as its groups. Some cameras take their password in the path or in the query.
	urlPattern = regexp.MustCompile(`([A-Za-z][A-Za-z0-9+.-]*://)(?:[^\s"]*@)?([^\s"\\/?#]*)(?:[/?#](?:[^\s"\\]|\\[^"])*)?`)
)

// Redact returns a copy of text, which may be JSON, without stream keys and with only the scheme and the host of each URL.
func Redact(text []byte) []byte {
	return urlPattern.ReplaceAll(streamKeyPattern.ReplaceAll(text, []byte("[stream key]")), []byte("$1$2"))
}
