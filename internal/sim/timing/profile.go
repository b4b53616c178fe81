package timing

import (
	"path"
	"slices"
	"strings"

	"github.com/google/pprof/profile"

	"example.com/fieldcam/internal/sim/report"
)

const internalPrefix = "example.com/fieldcam/internal/"

// helperPackages work for their callers, to whom their time is attributed if the stack has one.
var helperPackages = []string{
	"media", "wire", "wait", "prefetch", "hugepage", "textmatch", "diskcall", "pebblemonitor", "preauth",
	"eventloop", "eventloop/udpsocket", "cluster/control", "cluster/rpc",
}

// prefixRule names the stacks in which any function has one of its prefixes.
type prefixRule struct {
	name     string
	prefixes []string
}

// libraryRules name the stacks that have no function of fieldcam. The first match applies.
var libraryRules = []prefixRule{
	{"etcd", []string{"go.etcd.io/", "google.golang.org/grpc"}},
	{"pebble", []string{"github.com/cockroachdb/pebble"}},
	{"HTTP and TLS", []string{"net/http.", "golang.org/x/net/http2", "crypto/tls.", "github.com/coder/websocket"}},
	{"profiler", []string{"runtime/pprof."}},
}

var garbageCollectorRule = prefixRule{"garbage collector", []string{"runtime.gcBgMarkWorker", "runtime.bgsweep", "runtime.bgscavenge"}}

// systemCallRules give the activity of a stack that is in a system call. The first match applies.
var systemCallRules = []prefixRule{
	{report.ActivityDisk, []string{"os.", "github.com/cockroachdb/pebble", "go.etcd.io/bbolt", internalPrefix + "store"}},
	{report.ActivityNetwork, []string{"net.", internalPrefix + "eventloop.(*Conn)", internalPrefix + "eventloop/udpsocket"}},
}

var systemCallRule = prefixRule{prefixes: []string{"syscall.", "internal/runtime/syscall", "golang.org/x/sys/unix."}}

func (r prefixRule) matches(stack []*profile.Function) bool {
	return slices.ContainsFunc(stack, func(function *profile.Function) bool {
		return slices.ContainsFunc(r.prefixes, func(prefix string) bool { return strings.HasPrefix(function.Name, prefix) })
	})
}

func findRule(rules []prefixRule, stack []*profile.Function, fallback string) string {
	if index := slices.IndexFunc(rules, func(rule prefixRule) bool { return rule.matches(stack) }); index >= 0 {
		return rules[index].name
	}
	return fallback
}

// AttributeProfile divides a node's CPU profile, in cores, by subsystem and by activity.
func AttributeProfile(content []byte) (subsystems, activities map[string]float64, err error) {
	parsed, err := profile.ParseData(content)
	if err != nil {
		return nil, nil, err
	}
	subsystems, activities = map[string]float64{}, map[string]float64{}
	var stack []*profile.Function // The leaf comes first.
	for _, sample := range parsed.Sample {
		stack = stack[:0]
		for _, location := range sample.Location {
			for _, line := range location.Line {
				stack = append(stack, line.Function)
			}
		}
		cores, activity := float64(sample.Value[len(sample.Value)-1])/float64(max(parsed.DurationNanos, 1)), report.ActivityComputing
		if systemCallRule.matches(stack) {
			activity = findRule(systemCallRules, stack, activity)
		}
		subsystems[findSubsystem(stack)] += cores
		activities[activity] += cores
	}
	return subsystems, activities, nil
}

// findSubsystem returns the package of fieldcam that is nearest to the leaf and is no helper. The API is divided by file,
// since its routes have little in common.
func findSubsystem(stack []*profile.Function) string {
	if garbageCollectorRule.matches(stack) {
		return garbageCollectorRule.name
	}
	helper := ""
	for _, function := range stack {
		name, isInternal := strings.CutPrefix(function.Name, internalPrefix)
		name, _, _ = strings.Cut(name, ".")
		switch {
		case !isInternal:
		case slices.Contains(helperPackages, name):
			helper = name
		case name == "api":
			return "api/" + path.Base(function.Filename)
		case name == "node" && helper != "": // It only starts the helper's goroutine.
			return helper
		default:
			return name
		}
	}
	if helper != "" {
		return helper
	}
	return findRule(libraryRules, stack, "Go scheduler")
}
