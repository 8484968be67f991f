# The text parameter `10.0` divided as an integer

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** A form of the console sends each field as text. `height_mm / ? > 20` gave 1 of 3 rows.
- **Cause:** [The earlier fix](decimal-parameter.md) covered only numbers. Text was typed by its value.
- **Fix:** A text parameter with a point or an exponent is a decimal in arithmetic. The text literal `'10.0'` keeps its type, since saved mappings can contain it.
- **Test:** The case `decimal_parameter`.
- **Script:** `text_parameter_divides_as_integer.py`.
- **Cost:** Not timed.
