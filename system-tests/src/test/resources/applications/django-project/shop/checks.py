from django.contrib.auth.models import User
from django.db import transaction
from django.db.models import F, Sum

from shop.models import Product


def check_models():
    """Assert that the ORM works on the migrated schema."""
    owner = User.objects.create_user("owner")
    product, is_created = Product.objects.get_or_create(
        title="box", defaults={"price": 100, "owner": owner, "attributes": {"row": "A"}})
    assert is_created
    with transaction.atomic():
        Product.objects.select_for_update().get(pk=product.pk)
        assert Product.objects.update(price=F("price") + 1) == 51
    assert Product.objects.get(attributes__row="A").price == 101
    # Outside a transaction, iterator() declares a cursor WITH HOLD.
    assert len(list(Product.objects.iterator(chunk_size=7))) == 51
    owner.delete()
    assert Product.objects.aggregate(total=Sum("price")) == {"total": sum(range(1, 51))}
