# The ticks of sensor readings descended

**Found by.** An independent test of the cluster.

**How it showed.** A student repeated `SetSensor` while two replicas disagreed on frames, and then got older readings
again.

**Cause.** Only the sensor remembered its last tick, and `SetSensor` replaces the sensor.

**Fix.** The connection remembers the generation and tick of its last reading.

**Test.** `Sensors.TicksAscendWhenTheSensorIsReplacedWhileFramesAreUnmatched`.

**Cost.** 16 bytes per viewer.
