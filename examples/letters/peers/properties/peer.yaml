tables: [resource, property_value]
records: {property_value: resource_id}
# The property numbers are a fixed code list, not surrogate keys.
shared: [property_value.property_id]
