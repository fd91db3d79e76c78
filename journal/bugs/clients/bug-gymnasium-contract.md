# The Gymnasium environment broke four rules of its interface

An independent review ran it against Gymnasium 1.2.3. A round's time limit gave `terminated` instead of `truncated`, `render_mode=None` raised, the class as
`entry_point` broke `spec.to_json()`, and a NaN action drove at full speed. Each now behaves as Gymnasium specifies, and NaN raises ValueError.

Test: tests/e2e/check_gymnasium.py.
