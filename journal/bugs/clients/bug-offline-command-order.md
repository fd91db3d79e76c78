# A Simulation ordered a tick's commands differently from a live arena

An independent fault test sent an unscheduled spawn and then one that was scheduled for the same tick. The hashes differed, because a live arena applies the
scheduled commands first and `BoundSimulation` kept the order of the calls. It now does the same.

Test: `test_scheduled_command_precedes_an_unscheduled_one_of_its_tick`.
