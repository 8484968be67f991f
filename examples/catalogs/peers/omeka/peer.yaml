tables: all
code_tables: [property, resource_class]
defaults: {resource.is_public: true}
records: {value: resource_id}
