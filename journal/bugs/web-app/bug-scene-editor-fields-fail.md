# Every position, size and color field of the scene editor failed

Found by an independent browser test; no test had typed into them. An edit could either modify the document or return a replacement, and the fields' setters,
written as expressions, returned a number. Modifying and replacing are now two methods. An empty field was taken as 0, and is now refused.

The same test found that a second download differed from the first, which lacked the defaults that opening a file adds, and that some drawn things had no effect:
a ring did not end the round with one rover left, and Football ignored an added ball, which had no tag, and an added start, which belonged to no team.

Tests: `scene_editor.test.js`.
