// What React Native would write, with the shape of its binding and no types of the DOM. Only its types are checked.

import { Lesson, type Person } from "@brightbay/brightrelay/native";
import { useLesson, usePeople } from "@brightbay/brightrelay/react";

declare class MediaStreamTrack {
  _switchCamera(): void;
}
declare class MediaStream {
  getTracks(): MediaStreamTrack[];
  toURL(): string;
}
declare const webrtc: { RTCPeerConnection: object; MediaStream: typeof MediaStream };

const streamURL = (person: Person<typeof webrtc>): string | undefined => person.video?.toURL();

export function useStreamURLs(url: string, token: string) {
  const { lesson } = useLesson({ url, token, create: () => new Lesson({ webrtc }) });
  lesson?.devices.camera?._switchCamera();
  // @ts-expect-error the streams are the binding's own
  lesson?.me.video?.play();
  return usePeople(lesson).map(streamURL);
}
