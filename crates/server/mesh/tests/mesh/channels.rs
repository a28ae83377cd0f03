use std::io::{self, ErrorKind};
use std::time::{Duration, SystemTime};

use tokio::{net::TcpListener, sync::mpsc, time::sleep};
use tollgate_mesh::{Channel, ChannelReader, Messages};
use tollgate_pki::{Authority, Identity, Role};

/// The dialler's end, the listener's, and the port.
async fn connect() -> (ChannelReader, ChannelReader, impl Sized) {
    let (authority, expires) =
        (Authority::generate().unwrap(), SystemTime::now() + Duration::from_secs(3600));
    let witness = Identity::new(&authority.issue_witness("w", &[], expires).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (sender, mut accepted)) = (listener.local_addr().unwrap(), mpsc::unbounded_channel());
    let hand_over = move |reader| {
        _ = sender.send(reader);
        std::future::pending()
    };
    let port = Channel::listen(witness, listener, |()| None, hand_over).unwrap();
    let near =
        Channel::dial(&authority.operator().unwrap(), address.ip(), &address.to_string(), Role::Witness, ())
            .await;
    (near.unwrap(), accepted.recv().await.unwrap(), port)
}

#[tokio::test]
async fn a_channel_stays_open_for_just_as_long_as_its_questions_are_answered() {
    const ANSWERED: u32 = 30;
    let (near, far, _port) = connect().await;
    let (asker, answerer) = (near.channel.clone(), far.channel.clone());
    tokio::spawn(far.run(Duration::ZERO, move |number: u32| {
        if number < ANSWERED {
            answerer.answer(&Messages::of(&number));
        }
        Ok(())
    }));
    tokio::spawn(async move {
        for number in 0..u32::MAX {
            asker.ask(&Messages::of(&number));
            sleep(Duration::from_millis(100)).await;
        }
    });
    let mut answers = Vec::new();
    let take = |number: u32| {
        answers.push(number);
        Ok(())
    };
    assert_eq!(near.run(Duration::ZERO, take).await.kind(), ErrorKind::TimedOut);
    assert_eq!(answers, Vec::from_iter(0..ANSWERED));
}

#[tokio::test]
async fn a_peer_that_does_not_read_holds_up_no_sender_and_little_waits_for_it() {
    const SENT: usize = 2048;
    let (near, far, _port) = connect().await;
    let (sender, large) = (near.channel.clone(), Messages::of(&vec![1u8; 64 << 10]));
    (0..SENT).for_each(|_| sender.answer(&large));
    tokio::spawn(near.run(Duration::ZERO, |()| Ok(())));
    tokio::spawn(async move {
        loop {
            sender.answer(&Messages::of(&Vec::<u8>::new()));
            sleep(Duration::from_millis(10)).await;
        }
    });
    let mut arrived = 0;
    let take = |bytes: Vec<u8>| {
        arrived += 1;
        if bytes.is_empty() { Err(io::Error::other("it works again")) } else { Ok(()) }
    };
    assert_eq!(far.run(Duration::ZERO, take).await.to_string(), "it works again");
    assert!((2..SENT / 8).contains(&arrived), "{arrived}");
}
