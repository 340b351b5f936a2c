//go:build !linux

package shard

func raisePriority() {}
