package diagnosis

import (
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Device describes the machine and the process of an agent. A value that cannot be read is zero.
type Device struct {
	// Clock is the device's own time, which may be wrong.
	Clock           time.Time          `json:"clock"`
	Platform        string             `json:"platform"`
	Kernel          string             `json:"kernel"`
	GoVersion       string             `json:"go_version"`
	UserID          int                `json:"user_id"`
	UptimeSeconds   int64              `json:"uptime_s"`
	CPUCount        int                `json:"cpu_count"`
	Load            float64            `json:"load"`
	MemoryBytes     uint64             `json:"memory_bytes"`
	AgentPeakBytes  int64              `json:"agent_peak_memory_bytes"`
	AgentCPUSeconds float64            `json:"agent_cpu_s"`
	GoroutineCount  int                `json:"agent_goroutines"`
	DiskBytes       uint64             `json:"spool_disk_bytes"`
	DiskFreeBytes   uint64             `json:"spool_disk_free_bytes"`
	Interfaces      []NetworkInterface `json:"interfaces"`
}

// NetworkInterface is one of the device's, whether or not the agent uses it.
type NetworkInterface struct {
	Name      string   `json:"name"`
	Flags     string   `json:"flags"`
	MTU       int      `json:"mtu"`
	Addresses []string `json:"addresses"`
}

// DescribeDevice reads the present values. It waits for the disk of spoolDirectory.
func DescribeDevice(spoolDirectory string) Device {
	// loadScale is the kernel's unit of unix.Sysinfo_t.Loads.
	const loadScale = 1 << 16
	var (
		names  unix.Utsname
		system unix.Sysinfo_t
		usage  unix.Rusage
		disk   unix.Statfs_t
	)
	_, _, _, _ = unix.Uname(&names), unix.Sysinfo(&system), unix.Getrusage(unix.RUSAGE_SELF, &usage), unix.Statfs(spoolDirectory, &disk)
	//nolint:unconvert // The types of these fields depend on the architecture.
	return Device{
		Clock: time.Now(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Kernel: unix.ByteSliceToString(names.Release[:]),
		GoVersion: runtime.Version(), UserID: os.Geteuid(), UptimeSeconds: int64(system.Uptime),
		CPUCount: runtime.NumCPU(), Load: float64(system.Loads[0]) / loadScale, MemoryBytes: uint64(system.Totalram) * uint64(system.Unit),
		AgentPeakBytes: int64(usage.Maxrss) << 10, AgentCPUSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		GoroutineCount: runtime.NumGoroutine(), DiskBytes: disk.Blocks * uint64(disk.Bsize), DiskFreeBytes: disk.Bavail * uint64(disk.Bsize),
		Interfaces: listInterfaces(),
	}
}

func listInterfaces() (described []NetworkInterface) {
	interfaces, _ := net.Interfaces()
	for _, found := range interfaces {
		description := NetworkInterface{Name: found.Name, Flags: found.Flags.String(), MTU: found.MTU}
		addresses, _ := found.Addrs()
		for _, address := range addresses {
			description.Addresses = append(description.Addresses, address.String())
		}
		described = append(described, description)
	}
	return described
}
