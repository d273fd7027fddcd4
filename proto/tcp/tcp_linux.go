package tcp

import "syscall"

const optionRTOMinimum = 45 // TCP_RTO_MIN_US

func setResendAfter(fd uintptr) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, optionRTOMinimum, int(resendAfter.Microseconds())) // an older system keeps its 200 ms
}
