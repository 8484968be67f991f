# The selected year scrolled out of view

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-22. At 390 px, tapping 1822 scrolled the chart back to the left.
- **Cause:** Each filter builds a new chart.
- **Fix:** The chart and the archive list scroll to their selection.
- **Test:** `answers.test.js`: "at 390 px, the selected year stays in view".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
