package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

const webhookCAUsage = "PEM `file` with the authority of the receiver's certificate, if the system does not trust it"

func init() {
	rootCommand.AddCommand(newCommandGroup("webhook", "Post alerts, alarms and offline cameras to other systems",
		newWebhookAddCommand(), newWebhookSetCommand(),
		newClientCommand("list", "List webhooks and the state of their delivery", cobra.NoArgs, listWebhooks),
		newClientCommand("test NAME", "Send a test message, and fail unless the receiver accepts it", cobra.ExactArgs(1), testWebhook),
		newClientCommand("rotate NAME", "Print a new secret; the previous one also signs for a day", cobra.ExactArgs(1), func(in invocation) error {
			return in.printWebhookSecret(in.client.RotateWebhookSecret(in.ctx, in.arguments[0]))
		}),
		newClientCommand("delete NAME", "Delete a webhook and its pending events", cobra.ExactArgs(1), func(in invocation) error {
			return in.printConfirmation(in.client.DeleteWebhook(in.ctx, in.arguments[0]), "Deleted webhook %s.", in.arguments[0])
		}),
	))
}

func (in invocation) printWebhookSecret(secret client.WebhookSecret, err error) error {
	if err != nil {
		return err
	}
	return in.printResult(secret, func(table textTable) { table.addRow(secret.Secret) })
}

// readOptionalFile returns "" for an empty path.
func readOptionalFile(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	data, err := os.ReadFile(path)
	return string(data), err
}

func newWebhookAddCommand() *cobra.Command {
	var events, groups []string
	command := newClientCommand("add NAME URL", "Add a webhook, and print its signing secret once", cobra.ExactArgs(2), func(in invocation) error {
		request := client.NewWebhook{Name: in.arguments[0], URL: in.arguments[1], Groups: groups}
		for _, eventType := range events {
			request.Events = append(request.Events, client.WebhookEventType(eventType))
		}
		if in.Flags().Changed("events") && len(events) == 0 || in.Flags().Changed("groups") && len(groups) == 0 {
			return errors.New("--events and --groups must not be empty; omit one to select all")
		}
		var err error
		if request.CACertificate, err = readOptionalFile(in.Flag("receiver-ca-file").Value.String()); err != nil {
			return err
		}
		secret, err := in.client.AddWebhook(in.ctx, request)
		if err == nil && len(groups) > 0 {
			in.warnOfUnknownGroups(groups)
		}
		return in.printWebhookSecret(secret, err)
	})
	command.Flags().StringSliceVar(&events, "events", nil, "only these `types`, with commas: "+joinEventTypes(client.ListWebhookEventTypes()))
	command.Flags().StringSliceVar(&groups, "groups", nil, "only the alerts and cameras of these `groups`, with commas")
	command.Flags().String("receiver-ca-file", "", webhookCAUsage)
	return command
}

func newWebhookSetCommand() *cobra.Command {
	var update client.WebhookUpdate
	command := newClientCommand("set NAME", "Change where a webhook's events go, including those that are pending", cobra.ExactArgs(1),
		func(in invocation) error {
			if flag := in.Flag("receiver-ca-file"); flag.Changed {
				text, err := readOptionalFile(flag.Value.String())
				if update.CACertificate = &text; err != nil {
					return err
				}
			}
			return in.printConfirmation(in.client.UpdateWebhook(in.ctx, in.arguments[0], update), "Changed webhook %s.", in.arguments[0])
		})
	command.Flags().StringVar(&update.URL, "url", "", "the receiver's `URL`")
	command.Flags().String("receiver-ca-file", "", webhookCAUsage+`, or "" for none`)
	command.MarkFlagsOneRequired("url", "receiver-ca-file")
	return command
}

func joinEventTypes(types []client.WebhookEventType) string {
	names := make([]string, len(types))
	for index, eventType := range types {
		names[index] = string(eventType)
	}
	return strings.Join(names, ", ")
}

func listWebhooks(in invocation) error {
	webhooks, err := in.client.ListWebhooks(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(webhooks, func(table textTable) {
		table.addRow("NAME", "URL", "EVENTS", "GROUPS", "STATE", "PENDING", "DELIVERED", "ABANDONED", "LAST DELIVERY", "LAST ERROR")
		for _, webhook := range webhooks {
			var events, state, lastError string
			if len(webhook.Events) < len(client.ListWebhookEventTypes()) {
				events = joinEventTypes(webhook.Events)
			}
			switch {
			case webhook.Failing:
				state = "failing"
			case webhook.PendingCount > 0 && webhook.LastErrorAt >= webhook.OldestPendingAt:
				state = "retrying"
			}
			if webhook.LastError != "" {
				lastError = formatTimestamp(webhook.LastErrorAt) + ", " + webhook.LastError
			}
			table.addRow(webhook.Name, webhook.URL, cmp.Or(events, "all"), strings.Join(webhook.Groups, ", "), cmp.Or(state, "ok"),
				webhook.PendingCount, webhook.DeliveredCount, webhook.AbandonedCount, formatTimestamp(webhook.LastDeliveredAt), lastError)
		}
	})
}

func testWebhook(in invocation) error {
	result, err := in.client.TestWebhook(in.ctx, in.arguments[0])
	if err == nil && !result.Delivered {
		err = fmt.Errorf("node %s could not deliver the test message: %s", result.Node, result.Error)
	}
	if err != nil {
		return err
	}
	return in.printResult(result, func(table textTable) {
		table.addRow("The receiver accepted a test message from node " + result.Node + ".")
	})
}
