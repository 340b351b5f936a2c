//go:build !linux

package main

import "errors"

func steal([]int, float64) error { return errors.New("it needs Linux") }
