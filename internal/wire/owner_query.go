package wire

import "example.com/fieldcam/internal/media"

// AppendOwnerQuery appends a datagram that asks the node on which it lands whether that node has the session.
// No node relays it. It is only a header, and is not authenticated.
func AppendOwnerQuery(buffer []byte, camera media.CameraID, session SessionID, path PathID) []byte {
	return Header{Type: TypeOwnerQuery, Path: path, Session: session, Camera: camera}.append(buffer)
}

// AppendOwnerReply appends the owner's answer to query. Other nodes send none.
func AppendOwnerReply(buffer []byte, query Header) []byte {
	query.Type = TypeOwnerReply
	return query.append(buffer)
}
