# A slow path alternated between direct and relayed

- **Found by** a router test that delayed its simulators.
- **Symptom.** With 300 ms of delay on one path, its link was replaced twice every 5 s, which ended its subscriptions and sessions.
- **Cause.** The slow link looked silent, so it moved into a tunnel. Any direct link that could be dialed then replaced the tunnel.
- **Fix.** Both ends refuse a direct link whose first round trip exceeds the tunnel's by over 100 ms.
- **Test.** `PeerRelayTest.TunnelStaysWhileTheDirectPathIsSlow`.
- **Cost.** The relay carries the link for as long as the path is slow, and the refused dials log warnings.
