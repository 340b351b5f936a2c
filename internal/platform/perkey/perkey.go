// Package perkey gives each member or room a share of its own, and keeps nothing for one that is idle.
package perkey

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Limiter is a token bucket for each key. It is safe for concurrent use.
type Limiter[K comparable] struct {
	every time.Duration
	burst int

	mu      sync.Mutex
	buckets map[K]*rate.Limiter
	sweptAt time.Time
}

// NewLimiter returns one whose buckets hold burst tokens, and gain one so often.
func NewLimiter[K comparable](every time.Duration, burst int) *Limiter[K] {
	return &Limiter[K]{every: every, burst: burst, buckets: map[K]*rate.Limiter{}}
}

// Allow takes one of a key's tokens, if it has any.
func (l *Limiter[K]) Allow(key K) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.sweptAt) > l.every*time.Duration(l.burst) {
		l.sweptAt = now
		maps.DeleteFunc(l.buckets, func(_ K, b *rate.Limiter) bool { return b.TokensAt(now) >= float64(l.burst) })
	}
	if l.buckets[key] == nil {
		l.buckets[key] = rate.NewLimiter(rate.Every(l.every), l.burst)
	}
	return l.buckets[key].AllowN(now, 1)
}

// Shared holds one value for each key that is in use. Its zero value is ready, and it is safe for concurrent use.
type Shared[K comparable, V any] struct {
	mu   sync.Mutex
	used map[K]use[V]
}

type use[V any] struct {
	value V
	users int
}

// Use returns the key's value, which is first unless the key is in use. Done must follow, once. It fails if the key has most users already.
func (s *Shared[K, V]) Use(key K, first V, most int) (_ V, done func(), ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.used[key]
	if u.users >= most {
		return u.value, nil, false
	}
	if s.used == nil {
		s.used = map[K]use[V]{}
	}
	if u.users++; u.users == 1 {
		u.value = first
	}
	s.used[key] = u
	return u.value, func() { s.release(key) }, true
}

func (s *Shared[K, V]) release(key K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.used[key]; u.users > 1 {
		s.used[key] = use[V]{u.value, u.users - 1}
	} else {
		delete(s.used, key)
	}
}
