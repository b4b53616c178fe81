package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("modem", "Show the modems' monthly data use and recent link quality",
		newModemUsageCommand(), newModemHistoryCommand()))
}

func newModemUsageCommand() *cobra.Command {
	var month, search string
	command := newClientCommand("usage", "List each modem's bytes in a month, the largest first", cobra.NoArgs, func(in invocation) error {
		list, err := in.client.ListModemUsage(in.ctx, month, search)
		if err != nil {
			return err
		}
		return in.printResult(list.Modems, func(table textTable) {
			table.addRow("CAMERA", "GROUP", "MODEM", "MONTH", "SENT", "RECEIVED")
			for _, usage := range list.Modems {
				table.addRow(usage.CameraName, usage.Group, usage.Modem, usage.Month,
					formatByteCount(usage.SentBytes), formatByteCount(usage.ReceivedBytes))
			}
			table.addRow()
			table.addRow("Total:", formatByteCount(list.TotalBytes))
		})
	})
	command.Flags().StringVar(&month, "month", "", "calendar `month` of UTC, such as 2027-01 (default the current one)")
	command.Flags().StringVar(&search, "search", "", "only cameras whose name or group contains `text`")
	return command
}

func newModemHistoryCommand() *cobra.Command {
	var since client.Timestamp
	const summary = "Show a camera's modems: capacity, round trip and loss in each minute, and bytes in each month"
	command := newClientCommand("history CAMERA", summary, cobra.ExactArgs(1), runOnCamera(func(in invocation, id client.CameraID) error {
		history, err := in.client.FetchModemHistory(in.ctx, id)
		if err != nil {
			return err
		}
		defer in.warnOfUnreachableNodes(history.UnreachableNodes)
		isEarlier := func(minute client.ModemMinute) bool { return minute.Start.Add(time.Minute) <= since }
		for index, modem := range history.Modems {
			history.Modems[index].Minutes = slices.DeleteFunc(modem.Minutes, isEarlier)
		}
		return in.printResult(history.Modems, func(table textTable) { addModemHistoryRows(table, history.Modems) })
	}))
	addTimeFlag(command, &since, timetext.ParseStart, "since", "only minutes from this `time` (default the last 24 h)")
	return command
}

// countOutageMinutes returns the number of consecutive minutes without uptime, and with one cause, at the start of minutes.
func countOutageMinutes(minutes []client.ModemMinute) int {
	for index, minute := range minutes {
		if minute.UpShare > 0 || minute.IsClusterFault != minutes[0].IsClusterFault ||
			minute.Start != minutes[0].Start.Add(time.Duration(index)*time.Minute) {
			return index
		}
	}
	return len(minutes)
}

func addModemHistoryRows(table textTable, modems []client.ModemHistory) {
	table.addRow("MODEM", "MINUTE", "UP", "RATE KBIT/S", "CAPACITY KBIT/S", "LOWEST", "RTT MS", "HIGHEST", "LOSS")
	for _, modem := range modems {
		for index := 0; index < len(modem.Minutes); index++ {
			minute := modem.Minutes[index]
			if minute.UpShare == 0 {
				count := countOutageMinutes(modem.Minutes[index:])
				uptime := fmt.Sprintf("0%% for %d min", count)
				if minute.IsClusterFault {
					uptime += " (cluster fault)"
				}
				table.addRow(modem.Name, formatTimestamp(minute.Start), uptime, "", "", "", "", "", "")
				index += count - 1
				continue
			}
			table.addRow(modem.Name, formatTimestamp(minute.Start), fmt.Sprintf("%.0f%%", 100*minute.UpShare), minute.RateKbps,
				minute.CapacityKbps, minute.MinCapacityKbps, minute.RTTMs, minute.MaxRTTMs, fmt.Sprintf("%.1f%%", 100*minute.Loss))
		}
	}
	table.addRow()
	table.addRow("MODEM", "MONTH", "SENT", "RECEIVED")
	for _, modem := range modems {
		for _, month := range modem.Months {
			table.addRow(modem.Name, month.Month, formatByteCount(month.SentBytes), formatByteCount(month.ReceivedBytes))
		}
	}
}
