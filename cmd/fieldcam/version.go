package main

import (
	"fmt"
	"runtime/debug"
	"time"
)

// releaseNumber is a variable so that the linker can set it.
var releaseNumber = "0.2.0"

var version = func() string {
	info, _ := debug.ReadBuildInfo() // Every module build has it.
	return formatVersion(info.Settings)
}()

// formatVersion adds the commit's UTC time, by which builds sort, and its hash. The result fits wire.AgentDetails.Version.
func formatVersion(settings []debug.BuildSetting) string {
	values := map[string]string{}
	for _, setting := range settings {
		values[setting.Key] = setting.Value
	}
	commitTime, err := time.Parse(time.RFC3339, values["vcs.time"])
	if err != nil {
		return releaseNumber
	}
	text := fmt.Sprintf("%s+%s.%.7s", releaseNumber, commitTime.UTC().Format("20060102150405"), values["vcs.revision"])
	if values["vcs.modified"] == "true" {
		text += ".mod"
	}
	return text
}
