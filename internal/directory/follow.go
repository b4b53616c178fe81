package directory

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const (
	// cellLifetime is how long the cells of an area are shared among the nodes that ask for them.
	cellLifetime      = 500 * time.Millisecond
	maxCellCacheBytes = 16 << 20
	unitSize          = 25

	rowRefreshInterval   = 10 * time.Second
	rowBacklogResolution = 2_000_000
)

// followRequest names all that a node's consoles show. The index node keeps no state for it.
type followRequest struct {
	// Identity is that of the rowSet whose versions the cursors are. With another, everything is sent.
	Identity                 uint64
	UnitCursor, CameraCursor version
	// Cameras are described if they have changed since CameraCursor, and NewCameras in any case.
	Cameras, NewCameras []media.CameraID
	Areas               []areaRequest
	NeedsOverview       bool
}

type areaRequest struct {
	_      struct{} `cbor:",toarray"`
	Area   client.Area
	Groups []string
	// Digest is that of the area's last response, if that had units and the caller has them as of UnitCursor, and otherwise 0.
	Digest uint64
}

type followResponse struct {
	Identity     uint64
	Version      version
	IsPartial    bool
	Descriptions map[media.CameraID]description `cbor:",omitempty"`
	// Areas is indexed like the request's.
	Areas []areaResponse
	// Units has the units of all areas that are new to the caller or have changed, each once.
	Units    []byte    `cbor:",omitempty"`
	Overview *Overview `cbor:",omitempty"`
}

// description is a client.Camera on its way to the consoles.
type description struct {
	_ struct{} `cbor:",toarray"`
	// Text is its JSON, or nil if it has a time out of range.
	Text []byte
	// RowDigest changes when a row of the camera list needs Text: not with each contact, position or byte of backlog, but at
	// least every rowRefreshInterval of contact.
	RowDigest uint64
}

func encodeDescription(camera client.Camera) description {
	text, _ := json.Marshal(camera)
	// The ID spreads the cameras' refreshes over the interval.
	interval := media.Timestamp(rowRefreshInterval.Microseconds())
	camera.LastContact = (camera.LastContact + media.Timestamp(camera.ID)*interval/16) / interval
	camera.LastVideo, camera.Position, camera.PositionTime, camera.BacklogBytes = 0, nil, 0, camera.BacklogBytes/rowBacklogResolution
	rowText, _ := json.Marshal(camera)
	return description{Text: text, RowDigest: maphash.Bytes(digestSeed, rowText)}
}

type areaResponse struct {
	_ struct{} `cbor:",toarray"`
	// Digest identifies the area's set of units. IDs lists them if it differs from the request's.
	Digest uint64
	IDs    []media.CameraID
	// Cells is a list of client.UnitCell in JSON if the area has too many units.
	Cells []byte
}

var digestSeed = maphash.MakeSeed()

func (d *Directory) answerFollow(request followRequest) (response followResponse) {
	if len(request.Cameras)+len(request.NewCameras)+len(request.Areas) == 0 && !d.config.Index.IsIndexNode() {
		// A node without consoles is spared a row for each camera of the fleet.
		return followResponse{IsPartial: true, Overview: &Overview{SpoolMinutes: math.Inf(1)}}
	}
	var described []*fleet.Camera
	response.IsPartial = d.IsPartial()
	d.readRows(false, func(rows *rowSet) {
		isContinued := request.Identity == rows.identity
		response.Identity, response.Version = rows.identity, rows.version
		for position, id := range slices.Concat(request.NewCameras, request.Cameras) {
			if known := rows.rows[id]; known != nil &&
				(position < len(request.NewCameras) || !isContinued || max(known.version, rows.policyVersion) > request.CameraCursor) {
				described = append(described, known.camera)
			}
		}
		sent := map[*row]struct{}{}
		for _, area := range request.Areas {
			if !isContinued {
				area.Digest = 0
			}
			response.Areas = append(response.Areas, d.followArea(rows, area, func(unit *row) {
				if area.Digest != 0 && unit.unitVersion <= request.UnitCursor {
					return
				}
				if _, isSent := sent[unit]; !isSent {
					sent[unit], response.Units = struct{}{}, appendUnit(response.Units, unit)
				}
			}))
		}
		if request.NeedsOverview {
			response.Overview = d.buildOverview(rows)
		}
	})
	response.Descriptions = make(map[media.CameraID]description, len(described))
	for _, camera := range described {
		response.Descriptions[camera.ID] = encodeDescription(d.DescribeLocally(camera))
	}
	return response
}

// followArea calls visit for each unit of an area, unless it has too many.
func (d *Directory) followArea(rows *rowSet, request areaRequest, visit func(*row)) (response areaResponse) {
	filter := rows.buildGroupFilter(request.Groups)
	var units []*row
	response.Digest = 1
	for unit := range rows.listUnits(request.Area, filter) {
		if units = append(units, unit); len(units) > client.MaxViewUnitCount {
			return areaResponse{Cells: d.cells.getCells(newAreaKey(request.Area, request.Groups), func() []client.UnitCell {
				return rows.buildCells(request.Area, filter)
			})}
		}
		response.Digest += maphash.Comparable(digestSeed, unit.camera.ID)
	}
	for _, unit := range units {
		if visit(unit); response.Digest != request.Digest {
			response.IDs = append(response.IDs, unit.camera.ID)
		}
	}
	return response
}

// appendUnit appends unitSize bytes. Integers are big-endian.
//
//	0        4                16                 24      25
//	| camera | media.Position | time of the fix  | state |
func appendUnit(buffer []byte, unit *row) []byte {
	buffer = unit.Position.Append(binary.BigEndian.AppendUint32(buffer, uint32(unit.camera.ID)))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(unit.PositionTime)), unit.state)
}

// parseUnits yields the units of data, which have no name, and stops after an error.
func parseUnits(data []byte) iter.Seq2[client.Unit, error] {
	return func(yield func(client.Unit, error) bool) {
		for encoded := range slices.Chunk(data, unitSize) {
			if len(encoded) < unitSize || int(encoded[24]) >= len(CameraStates) {
				yield(client.Unit{}, fmt.Errorf("parse unit %x: expected %d bytes that end with a state", encoded, unitSize))
				return
			}
			position, err := media.ParsePosition(encoded[4:16])
			unit := client.Unit{
				Camera: media.CameraID(binary.BigEndian.Uint32(encoded)), Position: position,
				Time: media.Timestamp(binary.BigEndian.Uint64(encoded[16:])), State: CameraStates[encoded[24]],
			}
			if !yield(unit, err) || err != nil {
				return
			}
		}
	}
}

// areaKey identifies the views that show the same units.
type areaKey struct {
	area   client.Area
	groups string
}

func newAreaKey(area client.Area, groups []string) areaKey {
	return areaKey{area, strings.Join(groups, "\n")}
}

// cellCache is emptied when it is older than cellLifetime or larger than maxCellCacheBytes. It is safe for concurrent use.
type cellCache struct {
	mutex     sync.Mutex // Held while cells are built, so that equal requests build them once.
	texts     map[areaKey][]byte
	size      int
	expiresAt time.Time
}

func (c *cellCache) getCells(key areaKey, build func() []client.UnitCell) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiresAt) || c.size > maxCellCacheBytes {
		c.texts, c.size, c.expiresAt = map[areaKey][]byte{}, 0, now.Add(cellLifetime)
	}
	if c.texts[key] == nil {
		c.texts[key], _ = json.Marshal(build()) // All numbers are finite.
		c.size += len(c.texts[key])
	}
	return c.texts[key]
}
