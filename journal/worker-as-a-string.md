# How the SDK's worker reaches a page

## The problem

The worker was made from the text of four functions. A bundler that lowers syntax rewrites those to call helpers of its own, which the worker lacks. With esbuild at `es2016` the cover threw `r is not defined` for each frame.
Most errors were caught and dropped, so the picture stood still while the SDK said `connected`. A check at start-up tried only the sound's function.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| `new Worker(new URL("./main.js", import.meta.url))` | A worker's script must have the page's origin, and the SDK's may be a relay's. esbuild does not follow such a URL. |
| A blob that imports the worker from a relay | A bundled SDK would meet a worker of another version. The page's policy would have to allow scripts from every relay, and a `Lesson` has no URL before its join. |
| Write the functions in syntax that nobody lowers | `keepNames` and coverage tools add helpers to any syntax. |
| **Bundle the worker beforehand, into a string** | No bundler rewrites a string, and `worker-src blob:` is still all that a page needs. |

The price is a generated file of 9 KB in the repository, so that `go build` needs no Node.js. `npm run check` fails when it is out of date.

An error in the worker now reaches the page's `error` event. A sound's frame then goes on unchanged, and a camera goes back to its receivers' own tracks.
`web/test/package.test.js` plays both a lowered bundle and a broken worker. The same test passed once with Vite 8.4 at `es2017`, and once with webpack 5.114, in place of esbuild.

## The package

npm installs a git URL only from the repository's root, so there is a second `package.json` there. A test holds its exports to those in `web/sdk`, which the manual's `npm pack` still uses.
Its `prepare` script builds the types. Committing them would need no script, but would add forty generated files to every review.

Vue puts a Proxy around any plain object, and private fields cannot be reached through one. It leaves alone an object with a `Symbol.toStringTag` of its own, as it does the browser's. So a `Lesson` has one.
