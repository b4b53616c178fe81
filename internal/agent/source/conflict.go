package source

import (
	"errors"
	"fmt"
	"net/netip"
)

// endpoint identifies the input of a source. A regular file has the zero value, since any number of sources can play it.
type endpoint struct {
	// network is "tcp" or "udp" if the source listens by policy, and otherwise empty.
	network string
	policy  listenPolicy
	// identity is the path of an RTMP listener, or names the stream of a source that does not listen. It may hold a secret.
	identity string
	// isShareable is set if each of several readers would get the whole stream.
	isShareable bool
}

// Use is one source of a vehicle.
type Use struct {
	// Camera is the camera's name, and Setting that of the option or field that gives Location.
	Camera, Setting, Location string
}

func (u Use) String() string {
	if u.Camera == "" {
		return "the " + u.Setting
	}
	return fmt.Sprintf("the %s of camera %q", u.Setting, u.Camera)
}

// CheckConflicts returns an error if two sources cannot both be read, or if two cameras would record one encoder.
// It leaves a malformed location to Run.
func CheckConflicts(uses []Use) error {
	endpoints := make([]endpoint, len(uses))
	for index, use := range uses {
		if resolved, err := resolveLocation(Config{Location: use.Location}); err == nil {
			endpoints[index] = resolved.endpoint
		}
		for otherIndex, other := range uses[:index] {
			if err := endpoints[index].checkConflict(endpoints[otherIndex], use.Camera == other.Camera); err != nil {
				return fmt.Errorf("%v and %v %w", other, use, err)
			}
		}
	}
	return nil
}

func (e endpoint) checkConflict(other endpoint, isSameCamera bool) error {
	isWildcard := func(address netip.AddrPort) bool { return !address.Addr().IsValid() || address.Addr().IsUnspecified() }
	address, otherAddress := e.policy.address, other.policy.address
	isSameSocket := address == otherAddress && e.policy.interfaceName == other.policy.interfaceName
	switch {
	case e.network != other.network, e.network == "" && e.identity == "", address.Port() != otherAddress.Port():
		return nil
	case isSameSocket && e.identity == other.identity && (!e.isShareable || !isSameCamera):
		return errors.New("are the same input; give each its own")
	case e.network == "", e.isShareable && other.isShareable, address != otherAddress && !isWildcard(address) && !isWildcard(otherAddress):
		return nil
	case e.network == "udp":
		return fmt.Errorf("both listen on UDP port %d; give each its own", address.Port())
	case !isSameSocket || e.identity == "" || other.identity == "":
		return fmt.Errorf("both listen on TCP port %d; to share it, give them the same host and interface, and each a path", address.Port())
	default:
		return nil
	}
}
