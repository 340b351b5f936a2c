// One person: a small green picture and a steady tone go out, and the times of each other person's first ones are noted.

/** @type {typeof import("../../../web/sdk/index.js")} */
const { Lesson } = await import(`${location.origin}/sdk/index.js`);

const [WIDTH, HEIGHT, LEAST_GREEN, LEAST_LEVEL] = [160, 90, 60, 0.02];
const IS_FIREFOX = "mozInnerScreenX" in globalThis;
const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));
const audio = new AudioContext();
const lesson = new Lesson();
/** @type {Record<string, {sound?: number, picture?: number}>} by member */
const firsts = {};
/** @type {{url: string[], token: string}} */
let invitation;
/** @type {string | undefined} */
let failure;

/** @param {HTMLCanvasElement} canvas */
const brushOf = (canvas) => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d", { willReadFrequently: true }));

/** @param {HTMLVideoElement} video */
async function firstPicture(video) {
  const brush = brushOf(document.createElement("canvas"));
  for (;;) {
    // Firefox's frame callbacks can stop while it goes on painting.
    await new Promise((resolve) => (IS_FIREFOX ? setTimeout(resolve, 10) : video.requestVideoFrameCallback(resolve)));
    const at = Date.now();
    brush.drawImage(video, 0, 0, 1, 1);
    if (brush.getImageData(0, 0, 1, 1).data[1] > LEAST_GREEN) return at;
  }
}

/** @param {import("../../../web/sdk/index.js").Person} person */
async function firstSound(person) {
  const analyser = new AnalyserNode(audio, { fftSize: 512 });
  const samples = new Float32Array(analyser.fftSize);
  /** @type {Map<MediaStreamTrack, AudioNode>} keeps the nodes from the collector */
  const sources = new Map();
  do {
    await sleep(5);
    const track = /** @type {MediaStream | null} */ (person.audio.srcObject)?.getAudioTracks()[0];
    if (!track || person.audio.muted) continue;
    if (!sources.has(track)) sources.set(track, audio.createMediaStreamSource(new MediaStream([track]))).get(track)?.connect(analyser);
    analyser.getFloatTimeDomainData(samples);
    // Without a sound card Firefox runs no AudioContext, so there the first packet stands for the first sound.
    if (IS_FIREFOX ? !track.muted : samples.some((sample) => sample > LEAST_LEVEL)) return Date.now();
  } while (lesson.people.includes(person));
}

function camera() {
  const canvas = Object.assign(document.createElement("canvas"), { width: WIDTH, height: HEIGHT });
  const brush = brushOf(canvas);
  setInterval(() => {
    Object.assign(brush, { fillStyle: "#0c0" }).fillRect(0, 0, WIDTH, HEIGHT);
    Object.assign(brush, { fillStyle: "#fff" }).fillText(String(Date.now()), 10, 20);
  }, 33);
  return canvas.captureStream(30).getTracks()[0];
}

async function microphone() {
  const [device] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
  if (IS_FIREFOX) return device;
  const [tone, sink] = [new OscillatorNode(audio), audio.createMediaStreamDestination()];
  tone.connect(new GainNode(audio, { gain: 0.3 })).connect(sink);
  tone.start();
  return sink.stream.getTracks()[0];
}

lesson.on("joined", (person) => {
  const first = (firsts[person.id] ??= {});
  person.video.style.cssText = `position: fixed; width: ${WIDTH}px; height: ${HEIGHT}px`;
  document.body.append(person.video);
  firstPicture(person.video).then((at) => (first.picture ??= at));
  firstSound(person).then((at) => (first.sound ??= at));
});
lesson.on("left", (person) => person.video.remove());

Object.assign(globalThis, { person: {
  /** @param {{url: string[], token: string, prepares: boolean}} options */
  async waitInLobby({ prepares, ...options }) {
    invitation = options;
    await Promise.all([lesson.setCamera(camera()), lesson.setMicrophone(await microphone()), prepares && lesson.prepare(invitation)]);
    await sleep(500);
  },
  join() {
    const at = Date.now();
    lesson.join(invitation).catch((error) => (failure = String(error)));
    return at;
  },
  /** @param {{member: string, until: number}} options */
  async meet({ member, until }) {
    while (!(firsts[member]?.sound && firsts[member].picture) && !failure && Date.now() < until) await sleep(20);
    return { ...firsts[member], failure };
  },
  async leave() {
    lesson.leave();
    await sleep(500);
  },
} });
