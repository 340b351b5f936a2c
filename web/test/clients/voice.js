/** Two seconds at 48 kHz of a sound like a voice, with no pause. */
export function voice() {
  let phase = 0;
  return Int16Array.from({ length: 96_000 }, (_, i) => {
    phase += (2 * Math.PI * (170 + 50 * Math.sin((2 * Math.PI * i) / 24_000))) / 48_000;
    const harmonics = [1, 2, 3, 5, 8].reduce((sum, k) => sum + Math.sin(k * phase) / k, 0);
    return 5000 * harmonics * (0.7 + 0.3 * Math.sin((2 * Math.PI * i) / 12_000)) + 600 * (Math.random() - 0.5);
  });
}
