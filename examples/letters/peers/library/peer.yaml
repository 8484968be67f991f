tables: [record, name_field, holding]
records: {name_field: record_id, holding: record_id}
