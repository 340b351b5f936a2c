package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// minSecret is the 24 bytes that Standard Webhooks asks for, in base64. Anyone can sign with an empty secret.
const minSecret = 32

// WebhookEvent is one thing that happened.
type WebhookEvent struct {
	// ID is the same for each of its repeats.
	ID        string    `json:"-"`
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// VerifyWebhook returns the event of a request in the form of Standard Webhooks, if it was signed within five minutes
// with the secret, which is a line of webhook.key. The body must be as it came.
func VerifyWebhook(secret string, header http.Header, body []byte) (WebhookEvent, error) {
	secret = strings.TrimSpace(strings.TrimPrefix(secret, "\uFEFF"))
	verifier, err := standardwebhooks.NewWebhook(secret)
	if err != nil || len(strings.TrimPrefix(secret, "whsec_")) < minSecret {
		return WebhookEvent{}, errors.New("the secret must be one line of webhook.key")
	}
	if err := verifier.Verify(body, header); err != nil {
		return WebhookEvent{}, fmt.Errorf("webhook: %w", err)
	}
	event := WebhookEvent{ID: header.Get(standardwebhooks.HeaderWebhookID)}
	err = json.Unmarshal(body, &event)
	return event, err
}
