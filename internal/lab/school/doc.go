// Package school tests many students behind one school's link, on the kernel's own TCP.
package school
