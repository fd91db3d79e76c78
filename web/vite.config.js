export default {
  logLevel: "warn",
  base: "./",
  build: { target: "es2022", chunkSizeWarningLimit: 700, reportCompressedSize: false },
};
