# "Approve all" published hidden names and those of removed students

Found by an independent browser test. The button approved everyone who had ever joined. It now approves those in the roster who were neither removed nor decided on.
The servers already kept a withdrawn approval, and `GET /names` now lists it in `hidden_ids`, so that every browser of the teacher knows it.

Each press of "Link for Red" also created another link, because team links bypassed the reuse of the other links.

Tests: `web_results.test.js`.
