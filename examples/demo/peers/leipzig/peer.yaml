full_name: Leipzig Publishers' Collection
tables: [item, agent, item_agent]
records: {item_agent: item_id}
links: {item: "https://leipzig.example.org/letters/{id}"}
