// Package apart runs a test again in a process of its own, on Linux.
package apart
