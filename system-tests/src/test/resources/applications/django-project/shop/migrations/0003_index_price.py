from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models


class Migration(migrations.Migration):
    atomic = False
    dependencies = [("shop", "0002_change_columns")]
    operations = [
        AddIndexConcurrently("Product", models.Index(fields=["price"], name="product_price")),
    ]
