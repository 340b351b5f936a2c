// Package control holds only tests and benchmarks. They judge the control plane of
// real node processes from outside: the API under faults, the operator's runbooks,
// and load. With -urls and -keys, those that can do so use a running cluster.
package control
