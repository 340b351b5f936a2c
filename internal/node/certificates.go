package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// renewWithin is the notice that a certificate's end gets, or a quarter of its life if that is less.
	// Automatic renewals come sooner. The alert CertificateEndsSoon has the same rule.
	renewWithin   = 21 * 24 * time.Hour
	warnOfEndEach = time.Hour
	probeEvery    = time.Minute
)

var (
	certificateStart = prometheus.NewDesc("brightrelay_certificate_start_timestamp_seconds", "When the certificate that ends first in a chain began.", []string{"certificate"}, nil)
	certificateEnd   = prometheus.NewDesc("brightrelay_certificate_end_timestamp_seconds", "When a chain of certificates in use ends.", []string{"certificate"}, nil)
)

// chains are the certificates on which a node depends, by name.
type chains struct{ byName sync.Map }

// add takes a function that returns the chain in force, or nil while that is unknown.
func (c *chains) add(name string, chain func() []*x509.Certificate) { c.byName.Store(name, chain) }

// soonest yields the certificate of each chain that ends first.
func (c *chains) soonest(yield func(string, *x509.Certificate) bool) {
	c.byName.Range(func(name, get any) bool {
		chain := get.(func() []*x509.Certificate)()
		return chain == nil || yield(name.(string), pki.Soonest(chain))
	})
}

func (c *chains) Describe(to chan<- *prometheus.Desc) {
	to <- certificateStart
	to <- certificateEnd
}

func (c *chains) Collect(to chan<- prometheus.Metric) {
	for name, first := range c.soonest {
		to <- prometheus.MustNewConstMetric(certificateStart, prometheus.GaugeValue, float64(first.NotBefore.Unix()), name)
		to <- prometheus.MustNewConstMetric(certificateEnd, prometheus.GaugeValue, float64(first.NotAfter.Unix()), name)
	}
}

func (n *node) warnOfEnds(ctx context.Context) {
	warned := map[string]time.Time{}
	for wait.Sleep(ctx, time.Second) {
		for name, first := range n.chains.soonest {
			left, message := first.NotAfter.Sub(n.clock.Now()), "a certificate expires soon"
			if left <= 0 {
				message = "a certificate has expired, so new connections fail"
			}
			if left < min(renewWithin, first.NotAfter.Sub(first.NotBefore)/4) && time.Since(warned[name+message]) > warnOfEndEach {
				warned[name+message] = time.Now()
				n.log.Warn(message, "certificate", name, "subject", first.Subject.String(), "end", first.NotAfter)
			}
		}
	}
}

// watchLinkCertificate looks at what parents' browsers get, since a recorder has no metrics and a proxy may stand before it.
func (n *node) watchLinkCertificate(ctx context.Context) {
	client := n.links().HTTP
	defer client.CloseIdleConnections()
	for ok := strings.HasPrefix(n.LinkURL, "https:"); ok; ok = wait.Sleep(ctx, probeEvery) {
		if chain := shownAt(ctx, client, strings.TrimSuffix(n.LinkURL, "/")+"/healthz"); len(chain) > 0 {
			n.chains.add("link-url", func() []*x509.Certificate { return chain })
		}
	}
}

// shownAt also returns a chain that is refused, as an expired one is.
func shownAt(ctx context.Context, client *http.Client, url string) []*x509.Certificate {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return nil
	}
	response, err := client.Transport.RoundTrip(request)
	if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return refused.UnverifiedCertificates
	} else if err != nil {
		return nil
	}
	defer response.Body.Close()
	return response.TLS.VerifiedChains[0]
}
