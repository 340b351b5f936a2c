"""Publishes two pipelines by WHIP with GStreamer's webrtcbin, until SIGINT: gstreamer.py URL TOKEN AUDIO VIDEO.

Debian 12 has no whipsink, and its whip-client aborts at its start, for it loads two versions of libsoup.
"""

import signal
import sys
from urllib.parse import urljoin
from urllib.request import Request, urlopen

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import GLib, Gst, GstSdp, GstWebRTC  # noqa: E402

url, token, audio, video = sys.argv[1:]
session = ""


def call(method: str, to: str, offer: str = "") -> tuple[str, str]:
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/sdp"}
    with urlopen(Request(to, offer.encode(), headers, method=method)) as response:
        return response.read().decode(), urljoin(to, response.headers["Location"])


def on_offer(promise: Gst.Promise) -> None:
    global session
    reply = promise.get_reply()
    offer = reply.get_value("offer")
    peer.emit("set-local-description", offer, None)
    text, session = call("POST", url, offer.sdp.as_text())
    _, answer = GstSdp.SDPMessage.new_from_text(text)
    peer.emit("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, answer), None)


Gst.init(None)
pipeline = Gst.parse_launch(f"webrtcbin name=peer bundle-policy=max-bundle {video} ! peer. {audio} ! peer.")
peer = pipeline.get_by_name("peer")
for index in range(2):
    transceiver = peer.emit("get-transceiver", index)
    transceiver.props.direction = GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY
    transceiver.props.do_nack = True
peer.connect("on-negotiation-needed", lambda _: peer.emit("create-offer", None, Gst.Promise.new_with_change_func(on_offer)))
pipeline.set_state(Gst.State.PLAYING)
loop = GLib.MainLoop()
GLib.unix_signal_add(GLib.PRIORITY_DEFAULT, signal.SIGINT, loop.quit)
loop.run()
call("DELETE", session)
