package rtpfeed

import (
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
)

const senderReportInterval = 2 * time.Second

// SenderReporter makes the sender reports of one track. Those of gortsplib lack the CNAME by which RFC 3550 readers pair
// sound with video, and those of pion date a packet by when it is sent.
type SenderReporter struct {
	packetCount, octetCount uint32
	nextReportAt            media.Instant
}

// CountPacket returns the report to send after packet, or nil.
func (r *SenderReporter) CountPacket(packet *rtp.Packet, presentationTime time.Time, name string) *rtcp.CompoundPacket {
	r.packetCount++
	r.octetCount += uint32(len(packet.Payload))
	now := media.Now()
	if now < r.nextReportAt {
		return nil
	}
	r.nextReportAt = now.Add(senderReportInterval)
	return &rtcp.CompoundPacket{
		&rtcp.SenderReport{
			SSRC: packet.SSRC, NTPTime: ntp.Encode(presentationTime), RTPTime: packet.Timestamp,
			PacketCount: r.packetCount, OctetCount: r.octetCount,
		},
		rtcp.NewCNAMESourceDescription(packet.SSRC, name),
	}
}
