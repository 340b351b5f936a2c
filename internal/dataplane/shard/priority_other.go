//go:build !linux

package shard

func raisePriority() error { return nil }
