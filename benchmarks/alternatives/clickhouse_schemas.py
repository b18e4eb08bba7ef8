"""Each workload's tables and panels for ClickHouse.

ClickHouse advises against frequent `UPDATE`s. So the fact table is a `CollapsingMergeTree`: a
change inserts the old row with the sign -1 and the new row with the sign 1, and panels need no
`FINAL`. The sorting key and a projection serve the panels' filters. Dictionaries replace joins.
"""

from collections.abc import Mapping
from dataclasses import dataclass


@dataclass(frozen=True)
class Schema:
    """`dimensions` has the key column and the string column of each table that never changes.

    `TABLE_dictionary` is the dictionary of such a table. `templates` is indexed by panel.
    `warm_up_queries` read every part and projection of `fact_table`.
    """

    fact_table: str
    definition: str
    dimensions: Mapping[str, tuple[str, str]]
    templates: Mapping[str, str]
    warm_up_queries: tuple[str, ...]


_CUSTOMER_COLUMNS = "id, status, update_commit, price_cents, carrier_id, depot_id, sign"

# The windows use the equivalent bound on the sorting key.
_SHIPMENTS = Schema(
    "shipments",
    f"""(id Int64 CODEC(Delta, LZ4), created_at DateTime64(6, 'UTC') CODEC(Delta, LZ4),
        customer_id Int32, carrier_id Int32, depot_id Int32, status Int32, weight_grams Int32,
        price_cents Int32, update_commit Int32, tracking_code String, sign Int8,
        PROJECTION by_customer (SELECT customer_id, {_CUSTOMER_COLUMNS} ORDER BY customer_id, id))
    ENGINE = CollapsingMergeTree(sign) ORDER BY id""",
    {"carriers": ("carrier_id", "carrier_name"), "depots": ("depot_id", "depot_name")},
    {
        "lookup": """SELECT id, customer_id, status, update_commit, weight_grams, tracking_code
            FROM shipments WHERE id = $id ORDER BY update_commit DESC LIMIT 1""",
        "customer": """SELECT id, status, update_commit, price_cents,
                dictGet(carriers_dictionary, 'carrier_name', carrier_id),
                dictGet(depots_dictionary, 'depot_name', depot_id)
            FROM shipments WHERE customer_id = $customer AND id >= $week_id
            ORDER BY id DESC, update_commit DESC LIMIT 1 BY id LIMIT 20""",
        "last hour": """SELECT status, sum(sign) AS row_count, sum(sign * weight_grams),
                sum(sign * update_commit)
            FROM shipments WHERE id >= $hour_id
            GROUP BY status HAVING row_count > 0 ORDER BY status""",
        "last day": """SELECT dictGet(carriers_dictionary, 'carrier_name', carrier_id) AS name,
                sum(sign), sum(sign * price_cents), sum(sign * status), sum(sign * update_commit)
            FROM shipments WHERE id >= $day_id GROUP BY carrier_id ORDER BY name""",
    },
    (
        "SELECT sum(cityHash64(*)) FROM shipments",
        f"""SELECT sum(cityHash64(customer_id, {_CUSTOMER_COLUMNS})) FROM shipments
        WHERE customer_id >= 0
        SETTINGS force_optimize_projection = 1, prefer_optimize_projection = 1""",
    ),
)

# Two panels are missing. Their subqueries read `progress` or the newest time of all merchants, and
# ClickHouse has no transaction over several tables.
_TENANTS = Schema(
    "orders",
    """(order_id Int64, merchant_id Int32, created_at DateTime64(6, 'UTC') CODEC(Delta, LZ4),
        product_id Int32, customer_id Int32, status LowCardinality(String),
        channel LowCardinality(String), quantity Int32, amount_cents Int32, sign Int8)
    ENGINE = CollapsingMergeTree(sign) ORDER BY (merchant_id, created_at, order_id)""",
    {"products": ("product_id", "title")},
    {
        "today's totals": """SELECT sum(sign) AS row_count,
                if(row_count = 0, NULL, sum(sign * amount_cents)),
                sum(sign * quantity) / nullIf(row_count, 0)
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_0'""",
        "hourly series": """SELECT toStartOfHour(created_at) AS hour, sum(sign) AS row_count,
                sum(sign * amount_cents)
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_1'
            GROUP BY hour HAVING row_count > 0 ORDER BY hour""",
        "latest orders": """SELECT order_id, created_at, status, amount_cents
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_3'
            GROUP BY ALL HAVING sum(sign) > 0 ORDER BY created_at DESC, order_id LIMIT 20""",
        "week by status": """SELECT status, sum(sign) AS row_count, sum(sign * amount_cents)
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_7'
            GROUP BY status HAVING row_count > 0 ORDER BY status""",
        "top products": """SELECT dictGet(products_dictionary, 'title', product_id) AS title,
                sum(sign * quantity) AS unit_count
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_7'
                AND status <> 'refunded'
            GROUP BY product_id HAVING unit_count > 0 ORDER BY unit_count DESC, title LIMIT 10""",
        "top customers": """SELECT customer_id, sum(sign * amount_cents) AS total
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_14'
                AND channel = 'web'
            GROUP BY customer_id HAVING sum(sign) > 0 ORDER BY total DESC, customer_id LIMIT 10""",
        "month by day": """SELECT toDate(created_at) AS day, sum(sign * amount_cents),
                sumIf(sign, status = 'refunded')
            FROM orders WHERE merchant_id = $merchant AND created_at >= '$days_ago_30'
            GROUP BY day HAVING sum(sign) > 0 ORDER BY day""",
    },
    ("SELECT sum(cityHash64(*)) FROM orders",),
)

# Indexed by the name of the workload.
SCHEMAS = {"shipments": _SHIPMENTS, "tenants": _TENANTS}
