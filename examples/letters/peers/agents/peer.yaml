tables: [item, agent, item_agent]
records: {item_agent: item_id}
