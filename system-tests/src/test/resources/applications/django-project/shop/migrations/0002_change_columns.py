from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [
        ("shop", "0001_initial"),
        migrations.swappable_dependency(settings.AUTH_USER_MODEL),
    ]
    operations = [
        migrations.RenameField("Product", "name", "title"),
        migrations.AlterField("Product", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Product", "title", models.CharField(max_length=200, unique=True)),
        migrations.AlterField(
            "Product", "price", models.DecimalField(max_digits=8, decimal_places=2)),
        migrations.AddField("Product", "attributes", models.JSONField(default=dict)),
        migrations.AddField(
            "Product", "owner",
            models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE, null=True)),
    ]
