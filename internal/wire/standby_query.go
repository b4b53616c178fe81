package wire

import "example.com/fieldcam/internal/media"

// AppendStandbyQuery appends a datagram that asks the node on which it lands whether that node would take the camera over from
// its owner. That node answers with a ResetStandby, which is as large. No node relays it, and it is not authenticated.
func AppendStandbyQuery(buffer []byte, camera media.CameraID, session SessionID, path PathID) []byte {
	buffer = Header{Type: TypeStandbyQuery, Path: path, Session: session, Camera: camera}.append(buffer)
	return append(buffer, make([]byte, resetSize-HeaderSize)...)
}
