from django.db import migrations, models


def create_products(apps, schema_editor):
    product = apps.get_model("shop", "Product")
    product.objects.bulk_create(product(name=f"seat {index}", price=index) for index in range(50))


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel("Product", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=50)),
            ("price", models.IntegerField()),
        ]),
        migrations.RunPython(create_products, migrations.RunPython.noop),
    ]
