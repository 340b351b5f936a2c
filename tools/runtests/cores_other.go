//go:build !linux

package main

// Without affinity, lanes would starve each other, so there is only one.

func allowedCores() ([]int, error) { return nil, nil }

func confineThread([]int) error { return nil }
