tables: all
code_tables: [enumeration_value]
defaults: {archival_object.publish: 1, archival_object.suppressed: 0, name_person.authorized: 1}
records: {date: archival_object_id, linked_agents_rlshp: archival_object_id}
