package media

import (
	"encoding/binary"
	"fmt"
	"math"
)

const (
	positionSize       = 12
	unitsPerDegree     = 1e7
	hundredthsPerWhole = 100
)

// Position is one GPS fix in WGS 84.
type Position struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	// Speed is in meters per second.
	Speed float64 `json:"speed_mps"`
	// Heading is in degrees clockwise from true north.
	Heading float64 `json:"heading_degrees"`
}

// Append appends the payload of a TrackPosition frame. Integers are big-endian.
//
//	0                    4                     8              10                 12
//	| latitude, 1e-7 deg | longitude, 1e-7 deg | speed, cm/s  | heading, 0.01 deg |
func (p Position) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(int32(math.Round(p.Latitude*unitsPerDegree))))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(int32(math.Round(p.Longitude*unitsPerDegree))))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(math.Round(p.Speed*hundredthsPerWhole), math.MaxUint16)))
	return binary.BigEndian.AppendUint16(buffer, uint16(math.Round(p.Heading*hundredthsPerWhole)))
}

// ParsePosition decodes the payload of a TrackPosition frame.
func ParsePosition(payload []byte) (Position, error) {
	if len(payload) != positionSize {
		return Position{}, fmt.Errorf("parse position: payload has %d bytes, expected %d", len(payload), positionSize)
	}
	position := Position{
		Latitude:  float64(int32(binary.BigEndian.Uint32(payload))) / unitsPerDegree,
		Longitude: float64(int32(binary.BigEndian.Uint32(payload[4:]))) / unitsPerDegree,
		Speed:     float64(binary.BigEndian.Uint16(payload[8:])) / hundredthsPerWhole,
		Heading:   float64(binary.BigEndian.Uint16(payload[10:])) / hundredthsPerWhole,
	}
	if math.Abs(position.Latitude) > 90 || math.Abs(position.Longitude) > 180 {
		return Position{}, fmt.Errorf("parse position: latitude %v or longitude %v is out of range", position.Latitude, position.Longitude)
	}
	return position, nil
}
