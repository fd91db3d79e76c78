export default {
  logLevel: "warn",
  build: { target: "es2022", chunkSizeWarningLimit: 700, reportCompressedSize: false },
};
