// What a React application would write. Vite builds it, and tsc checks it, against the installed package.

import type { Lesson, Person } from "@brightbay/brightrelay";
import { useLesson, usePeople, Video } from "@brightbay/brightrelay/react";
import { memo, StrictMode, useEffect, useState } from "react";
import { createRoot } from "react-dom/client";

type Ticket = { url: string[]; token: string };

const Tile = memo(({ person }: { person: Person }) => (
  <figure id={person.id}>
    <Video track={person.tracks.camera} style={{ width: 640, height: 360 }} />
    <figcaption>{`${person.name} ${person.audioMuted ? "is muted" : "is heard"}`}</figcaption>
  </figure>
));

function Classroom({ ticket }: { ticket?: Ticket }) {
  const { lesson, state, me, error } = useLesson({ ...ticket, camera: true, microphone: true });
  const people = usePeople(lesson);
  useEffect(() => void Object.assign(window, { lesson: lesson satisfies Lesson | undefined }), [lesson]);
  return (
    <main>
      <p>{`${state} ${me?.waiting ? "waiting" : ""} ${error?.code ?? ""}`}</p>
      <Video id="me" track={me?.tracks.camera} width={80} />
      {people.map((person) => <Tile key={person.id} person={person} />)}
    </main>
  );
}

function App() {
  const [ticket, enter] = useState<Ticket>();
  useEffect(() => void Object.assign(window, { enter }), []);
  return <Classroom ticket={ticket} />;
}

// @ts-expect-error a microphone has no picture, and the types must know it
export const misuse = (person: Person) => <Video track={person.tracks.microphone} />;

const root = createRoot(document.body.appendChild(document.createElement("div")));
root.render(<StrictMode><App /></StrictMode>);
Object.assign(window, { unmount: () => root.unmount() });
