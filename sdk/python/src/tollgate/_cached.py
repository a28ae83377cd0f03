"""A cached property that a fork cannot leave locked.

In Python 3.11, `functools.cached_property` holds one lock for all instances while it computes a value. A child that is
forked meanwhile inherits that lock held, and hangs.
"""

import functools
from typing import Any, Self, TypeVar, overload

_Value = TypeVar("_Value")


class cached_property(functools.cached_property[_Value]):
    """Threads that ask at once may each compute the value, and all get the first."""

    @overload
    def __get__(self, instance: None, owner: type[Any] | None = None) -> Self: ...
    @overload
    def __get__(self, instance: object, owner: type[Any] | None = None) -> _Value: ...
    def __get__(self, instance: object, owner: type[Any] | None = None) -> Any:
        return (
            self if instance is None else vars(instance).setdefault(str(self.attrname), self.func(instance))
        )
