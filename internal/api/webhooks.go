package api

import (
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/webhook"
)

const (
	addWebhookAction    = "webhook.add"
	updateWebhookAction = "webhook.update"
	rotateWebhookAction = "webhook.rotate"
	testWebhookAction   = "webhook.test"
	deleteWebhookAction = "webhook.delete"
)

// Every route here needs all groups, because a webhook gets the alarms of the whole cluster, and makes the nodes call any URL.

func (s *Server) listWebhooks(c *call) (client.WebhookList, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.WebhookList{}, err
	}
	return client.WebhookList{Webhooks: s.Webhooks.ListWebhooks()}, nil
}

func (s *Server) addWebhook(c *call, request client.NewWebhook) (client.WebhookSecret, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.WebhookSecret{}, err
	}
	secret, err := s.Webhooks.AddWebhook(c.ctx, request, c.principal.Name)
	if err == nil {
		c.auditChange(addWebhookAction, nil, webhook.FormatTarget(request))
	}
	return secret, err
}

func (s *Server) updateWebhook(c *call, update client.WebhookUpdate) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	updated, err := s.Webhooks.UpdateWebhook(c.ctx, c.request.PathValue("webhook"), update)
	return c.auditSuccess(err, updateWebhookAction, nil, webhook.FormatTarget(updated))
}

func (s *Server) rotateWebhookSecret(c *call) (client.WebhookSecret, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.WebhookSecret{}, err
	}
	secret, err := s.Webhooks.RotateSecret(c.ctx, c.request.PathValue("webhook"))
	if err == nil {
		c.auditChange(rotateWebhookAction, nil, secret.Name)
	}
	return secret, err
}

func (s *Server) testWebhook(c *call) (client.WebhookTestResult, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.WebhookTestResult{}, err
	}
	name := strings.ToLower(c.request.PathValue("webhook"))
	result, err := s.Webhooks.TestWebhook(c.ctx, name)
	if err == nil {
		c.auditAccess(testWebhookAction, nil, name)
	}
	return result, err
}

func (s *Server) deleteWebhook(c *call) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	name := strings.ToLower(c.request.PathValue("webhook"))
	return c.auditSuccess(s.Webhooks.DeleteWebhook(c.ctx, name), deleteWebhookAction, nil, name)
}
