// What an application would write. The test checks its types against the packed SDK.

import { Lesson } from "@brightbay/brightrelay";

/** @param {import("@brightbay/brightrelay").JoinOptions} options */
async function enter(options) {
  const lesson = new Lesson();
  Object.assign(window, { lesson });
  lesson.on("joined", (person) => document.body.append(person.video, `joined ${person.name}; `));
  lesson.on("left", (person) => document.body.append(`left ${person.name}; `));
  lesson.on("quality", ({ level }) => document.body.append(`quality ${level}; `));
  lesson.on("ended", ({ code }) => document.body.append(`ended ${code}; `));
  await Promise.all([lesson.setCamera(true), lesson.setMicrophone(true)]);
  await lesson.join(options);
}

/** @param {Lesson} lesson */
export function misuse(lesson) {
  // @ts-expect-error a Person has no such field, and the types must know it
  lesson.on("joined", (person) => person.nickname);
}

Object.assign(window, { enter });
