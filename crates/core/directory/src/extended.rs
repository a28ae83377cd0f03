//! How a struct of format 26 gains a field without a change to its old bytes.

/// Implements borsh and `Debug` for a struct with one later field, an `Option`, which only format 27 may set.
///
/// The field shares the byte of an earlier `bool`: 0 and 1 are as they were, and 2 and 3 say that the field's value comes last.
/// The golden bytes are compared by their `Debug` text, so that has the field only if the bytes do.
macro_rules! encode_extended {
    ($name:ident { $($before:ident,)* [$flag:ident] $(, $after:ident)* } + $later:ident) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let flags = u8::from(self.$flag) | u8::from(self.$later.is_some()) << 1;
                $(borsh::to_writer(&mut *writer, &self.$before)?;)*
                borsh::to_writer(&mut *writer, &flags)?;
                $(borsh::to_writer(&mut *writer, &self.$after)?;)*
                self.$later.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                $(let $before = borsh::BorshDeserialize::deserialize_reader(reader)?;)*
                let flags @ 0..4 = u8::deserialize_reader(reader)? else {
                    return Err(std::io::ErrorKind::InvalidData.into());
                };
                $(let $after = borsh::BorshDeserialize::deserialize_reader(reader)?;)*
                let $later = (flags > 1).then(|| borsh::BorshDeserialize::deserialize_reader(reader)).transpose()?;
                Ok(Self { $($before,)* $flag: flags & 1 == 1, $($after,)* $later })
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut text = f.debug_struct(stringify!($name));
                $(text.field(stringify!($before), &self.$before);)*
                text.field(stringify!($flag), &self.$flag);
                $(text.field(stringify!($after), &self.$after);)*
                if let Some(later) = &self.$later {
                    text.field(stringify!($later), later);
                }
                text.finish()
            }
        }
    };
}

pub(crate) use encode_extended;
