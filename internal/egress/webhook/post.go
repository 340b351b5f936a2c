package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	// answerWithin is the least that Standard Webhooks recommends.
	answerWithin = 15 * time.Second
	// maxAnswer is read so that the connection can be used again.
	maxAnswer = 64 << 10
)

// outcome is what one try came to.
type outcome struct {
	err error // nil if it was delivered
	// down says that the failure may tell of the receiver, and unreached that there was no connection.
	down, unreached bool
	retryAfter      time.Duration
}

func (s *Sender) post(ctx context.Context, id string, body []byte) outcome {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var reached atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { reached.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	if err != nil {
		return outcome{err: err}
	}
	now := s.config.Now()
	secrets := s.config.CurrentSecrets()
	signatures := make([]string, len(secrets))
	for i, secret := range secrets {
		signer, err := standardwebhooks.NewWebhook(secret)
		if err == nil {
			signatures[i], err = signer.Sign(id, now, body)
		}
		if err != nil {
			return outcome{err: err}
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Brightrelay")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	// This lets net/http repeat the request at once if the receiver had closed an idle connection.
	request.Header["Idempotency-Key"] = nil

	answer, err := s.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return outcome{err: failure.Err, down: true, unreached: !reached.Load()} // the URL may hold a secret
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusSwitchingProtocols { // whose body is the connection, which no context ends
		_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer)
	}
	if answer.StatusCode/100 == 2 {
		return outcome{}
	}
	failed := outcome{err: fmt.Errorf("the receiver answered %d", answer.StatusCode)}
	if answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode >= http.StatusInternalServerError {
		seconds, _ := strconv.ParseUint(answer.Header.Get("Retry-After"), 10, 16)
		failed.down, failed.retryAfter = true, time.Duration(seconds)*time.Second
	}
	return failed
}
