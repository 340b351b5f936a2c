#!/usr/bin/python3
"""Captions a lesson, and answers sums aloud. Usage: TOKEN=... assistant.py ws://127.0.0.1:7400/v1/audio"""

import asyncio
import json
import os
import re
import sys
from collections import defaultdict
from subprocess import PIPE

from websockets.exceptions import ConnectionClosed
from websockets.legacy.client import WebSocketClientProtocol, connect

SECOND = 2 * 16_000  # in bytes of sound
LOUD = 1000
NUMBERS = "zero one two three four five six seven eight nine ten eleven twelve".split()


async def run(*command: str, given: bytes = b"") -> bytes:
    process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    return (await process.communicate(given))[0]


async def recognize(sound: bytes) -> str:
    words = await run("pocketsphinx_continuous", "-infile", "/dev/stdin", "-logfn", "/dev/null", given=sound)
    return " ".join(words.decode().split())


async def synthesize(text: str) -> bytes:
    wav = await run("flite", "-voice", "rms", "-t", text, "-o", "/dev/stdout")
    return wav[44:]  # the samples follow a header


def answer(question: str) -> str | None:
    match = re.search(r"(\w+) times (\w+)", question)
    if match and set(match.groups()) <= set(NUMBERS):
        return f"The answer is {NUMBERS.index(match[1]) * NUMBERS.index(match[2])}."
    return None


async def respond(lesson: WebSocketClientProtocol, member: str, sound: bytes) -> None:
    if words := await recognize(sound):
        await lesson.send(json.dumps({"type": "send", "topic": "chat", "text": f"{member}: {words}"}))
    if reply := answer(words):
        await lesson.send(await synthesize(reply))


async def main(url: str, token: str) -> None:
    turns: defaultdict[str, bytes] = defaultdict(bytes)
    quiet: defaultdict[str, int] = defaultdict(int)
    async with connect(url, extra_headers={"Authorization": f"Bearer {token}"}) as lesson, asyncio.TaskGroup() as tasks:
        async for frame in lesson:
            if isinstance(frame, str):
                print(frame, flush=True)
                if people := json.loads(frame).get("people"):  # no pause ends the turn of one who mutes or leaves
                    for member in turns.keys() - {person["member"] for person in people if not person["muted"]}:
                        tasks.create_task(respond(lesson, member, turns.pop(member)))
                continue
            line, _, sound = frame.partition(b"\n")
            if (head := json.loads(line))["source"] != "microphone":
                continue
            member = head["member"]
            loud = max(memoryview(sound).cast("h")) > LOUD
            if loud and member not in turns:
                await lesson.send(json.dumps({"type": "clear"}))  # people may interrupt
            if loud or member in turns:
                turns[member] += sound
                quiet[member] = 0 if loud else quiet[member] + len(sound)
                if quiet[member] > SECOND / 2 or len(turns[member]) > 15 * SECOND:
                    tasks.create_task(respond(lesson, member, turns.pop(member)))  # the socket must be read meanwhile


if __name__ == "__main__":
    why = None
    try:
        asyncio.run(main(sys.argv[1], os.environ["TOKEN"]))
    except* ConnectionClosed as closed:
        why = str(closed.exceptions[0])  # an exit from here would be wrapped in a group, and printed whole
    sys.exit(why)
