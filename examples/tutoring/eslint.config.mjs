import shared from "../../web/eslint.config.js";

// Its last entry gives Node's globals to the browser tests.
export default [...shared, { ...shared.at(-1), files: ["*.mjs"] }];
